package dev.keel.broker.topic.producers;

import dev.keel.broker.clock.MajorityTime;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.NoteBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one topic.
 *
 * <p>An unnamed producer knows when it is resending, so it may be forgotten early and told so. A
 * named one may be a successor that does not know, so it is kept for a whole day, and new names are
 * refused while there is no room.
 */
public final class ProducerTable {
  /** The table in a snapshot. */
  public record Saved(
      List<NamedProducer> names,
      List<SegmentProducers> segments,
      StepFunction forgottenThrough,
      Map<Long, Long> reportedEnds) {}

  /** Stands for a time until the majority's clock has been read. */
  static final long UNDATED = Long.MAX_VALUE;

  /** A day, and more than the minute by which a producer's reports may lag its records. */
  private static final long NAME_EXPIRY_MILLIS = Duration.ofDays(1).plusMinutes(5).toMillis();

  /** Twice as long as an unnamed producer may retry. */
  private static final long SEGMENT_EXPIRY_MILLIS = Duration.ofHours(2).toMillis();

  /** So many rows fit in a Raft entry. */
  private static final int MAX_UNREPORTED = 100_000;

  private static final Failure GAP =
      Failure.refused(
          ErrorCode.BAD_REQUEST,
          "The producer's earlier records are not all stored: send them first.");

  /** KafkaJS numbers each attempt afresh, so its retry succeeds once that other batch has. */
  private static final Failure NUMBERS_TAKEN =
      Failure.refused(
          ErrorCode.BAD_REQUEST,
          "The producer has sent another batch under these numbers: send that one again first.");

  private static final Failure NUMBERS_USED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The producer has used these numbers before, and not for this batch among its last five.");

  private static final Failure ABANDONED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The producer has sent an equal batch before, which may be stored: only a new producer can send it.");

  private static final Failure UNCLAIMED =
      Failure.refused(ErrorCode.BAD_REQUEST, "No Kafka producer has claimed that name.");

  /** The name that has been unused for longest comes first. */
  private final SequencedMap<ProducerId, NamedProducer> names = new LinkedHashMap<>();

  private final Map<ProducerId, ProducerId> namesById = new HashMap<>();
  private final Map<Long, Integer> namesByOwner = new HashMap<>();
  private final Deque<SegmentProducers> segments = new ArrayDeque<>(0);

  /** For each active segment, by number, the position up to which names' reports rely on it. */
  private final Map<Long, Long> reportedEnds = new TreeMap<>();

  private StepFunction forgottenThrough = StepFunction.NONE;
  private long steps;
  private long rows;
  private long hashes;

  public @Nullable NamedProducer named(ProducerId name) {
    return names.get(name);
  }

  public @Nullable LeaderEpoch leaderEpochOf(ProducerId name) {
    NamedProducer named = names.get(name);
    return named == null ? null : new LeaderEpoch(name, named.incarnation(), named.floor());
  }

  /**
   * The producer's history, which is complete for the hashes from {@code from} up to {@code to}.
   */
  public ProducerHistory historyOf(ProducerId producer, long from, long to) {
    NamedProducer named = names.get(producer);
    if (named != null) {
      return named.history();
    }
    StepFunction last = StepFunction.NONE;
    for (SegmentProducers segment : segments) {
      if (segment.keys().from() < to && from < segment.keys().to()) {
        StepFunction found = segment.lastSequenceOf(producer);
        last = found.isEmpty() ? last : last.max(found);
      }
    }
    return new ProducerHistory(last, forgottenThrough, null);
  }

  /** The answer to a claim that would change nothing, and so needs no Raft entry; or null. */
  public @Nullable Result<NameClaim> answerWithoutChange(ClaimName claim, boolean gapHasLasted) {
    NamedProducer known = names.get(claim.name());
    if (known == null) {
      return null;
    } else if (claim.first() < known.floor()) {
      return Result.failed(NameClaim.NUMBER_PASSED);
    } else if (claim.first() > known.next()) {
      // Late requests may have restarted the name behind a producer that had gone on.
      boolean resumes =
          gapHasLasted || known.recentBatches().abandonedEnds().contains(claim.first());
      return resumes || claim.rules().maySkip() ? null : Result.failed(GAP);
    }
    return known.isClaimed() && known.usedByMillis() == UNDATED ? Result.ok(known.claim()) : null;
  }

  /** The caller has checked that there is room, if the name is new. */
  public Result<Done> claim(ClaimName claim, long incarnation, boolean gapHasLasted) {
    Result<NameClaim> answer = answerWithoutChange(claim, gapHasLasted);
    if (answer != null) {
      return answer.map(granted -> Done.DONE);
    }
    NamedProducer known = names.get(claim.name());
    if (known == null) {
      add(NamedProducer.of(claim, incarnation));
    } else if (!known.isClaimed()) {
      remove(known);
      add(NamedProducer.of(claim, incarnation).withIncompleteNotes());
    } else if (claim.first() > known.next() && !claim.rules().maySkip()) {
      // A batch in the gap may be stored, and come again under other numbers.
      remove(known);
      add(known.restarted(incarnation, claim.first()));
    } else {
      use(claim.first() > known.next() ? known.skippedTo(claim.first()) : known);
    }
    return Result.ok(Done.DONE);
  }

  /** The producer's claim began within what was stored, so its word extends that without a gap. */
  public Result<Done> markStored(ProducerId name, NameClaim claim, long below) {
    NamedProducer known = names.get(name);
    if (known == null || !known.claim().continues(claim)) {
      return Result.refused(ErrorCode.CONFLICT, "The topic has forgotten the producer's name.");
    }
    use(known.storedBelow(below));
    return Result.ok(Done.DONE);
  }

  public void noteReported(long segment, long end) {
    reportedEnds.merge(segment, end, Math::max);
  }

  /** A seal below this has lost records that the table takes to be stored. */
  public long reportedEndOf(long segment) {
    return reportedEnds.getOrDefault(segment, 0L);
  }

  public Result<RecentBatches> recentBatchesOf(ProducerId name) {
    NamedProducer known = names.get(name);
    return known == null ? Result.failed(UNCLAIMED) : Result.ok(known.recentBatches());
  }

  /**
   * A new epoch raises the floor before it reads the notes, so it misses no batch of the last.
   *
   * @param successor the name's next incarnation, if a batch that has these numbers is to lose them
   */
  public Result<Done> note(NoteBatch request, @Nullable Long successor) {
    RecentBatches.Noted batch = Objects.requireNonNull(request.batch());
    NamedProducer known = names.get(request.name());
    if (known == null || !known.outlivesTopic() || known.incarnation() != request.incarnation()) {
      return Result.failed(UNCLAIMED);
    } else if (batch.last() < known.floor()) {
      return Result.failed(NameClaim.NUMBER_PASSED);
    }
    RecentBatches recent = known.recentBatches();
    if (recent.abandoned().contains(batch.contents())) {
      // Each time: a refusal can be lost, and nothing tells a resend from an equal batch that is
      // new.
      return Result.failed(ABANDONED);
    }
    // The writers compare only numbers, and would call other records duplicates.
    RecentBatches.Noted rival = recent.rivalOf(batch);
    if (rival != null) {
      if (successor != null && known.floor() <= batch.first() && batch.first() <= known.next()) {
        remove(known);
        add(known.restarted(successor, batch.first()));
      }
      return Result.failed(rival.first() == batch.first() ? NUMBERS_TAKEN : NUMBERS_USED);
    } else if (!recent.agreesWith(batch, known.next())) {
      return Result.failed(NUMBERS_USED);
    }
    use(known.noting(batch));
    return Result.ok(Done.DONE);
  }

  public void addSealed(long segment, KeyRange keys, Map<ProducerId, Long> lastSequences) {
    reportedEnds.remove(segment);
    Map<ProducerId, Long> unnamed = new HashMap<>();
    lastSequences.forEach(
        (producer, last) -> {
          NamedProducer named = withId(producer);
          if (named == null) {
            unnamed.put(producer, last);
          } else {
            put(named.sealed(keys, last));
          }
        });
    if (!unnamed.isEmpty()) {
      add(SegmentProducers.of(segment, keys, unnamed));
    }
  }

  /**
   * After a loss of acknowledged records, a producer's word no longer shows that they are stored.
   */
  public void doubtAcknowledged() {
    reportedEnds.clear();
    List.copyOf(names.values()).forEach(named -> put(named.afterLoss()));
  }

  /** After a sealed segment has lost records, no number shows that a record is stored. */
  public void doubtSealed() {
    limitRows(0);
    doubtNames();
  }

  /** Raises each name's floor over all its numbers, since any of them may have been skipped. */
  public void doubtNames() {
    limitSteps(0);
    List.copyOf(names.values()).forEach(named -> put(named.skippedTo(named.next())));
  }

  /**
   * The name has sent records, up to this number, that the table may not have heard of. If it is
   * new, it is remembered with only a floor, until it is claimed.
   */
  public void raiseFloor(ProducerId name, long lastSequence) {
    long floor = Math.clamp(lastSequence, 0, Long.MAX_VALUE - 1) + 1;
    NamedProducer known = names.get(name);
    if (known == null) {
      add(NamedProducer.unclaimed(name, floor));
    } else if (known.next() < floor) {
      use(known.skippedTo(floor));
    }
  }

  /** After a recovery the notes of Kafka's producers may lack their last batches. */
  public void doubtNotes() {
    List.copyOf(names.values()).forEach(named -> put(named.withIncompleteNotes()));
  }

  /** Whether batches that bear this identity are those of a name that the table has. */
  public boolean knows(ProducerId producer) {
    return namesById.containsKey(producer);
  }

  /** Nothing is known of the unnamed producers of this segment. */
  public void doubtSegment(long segment, KeyRange keys) {
    forgottenThrough = forgottenThrough.max(StepFunction.over(keys, segment));
  }

  public boolean hasNames() {
    return !names.isEmpty();
  }

  public boolean isEmpty() {
    return names.isEmpty() && segments.isEmpty();
  }

  /** Whether {@link #age} would change anything. */
  public boolean isDue(MajorityTime now) {
    return isDue(
            names.values().stream().mapToLong(NamedProducer::usedByMillis), NAME_EXPIRY_MILLIS, now)
        || isDue(
            names.values().stream()
                .map(NamedProducer::recentBatches)
                .filter(recent -> !recent.abandoned().isEmpty())
                .mapToLong(RecentBatches::restartedByMillis),
            NAME_EXPIRY_MILLIS,
            now)
        || isDue(
            segments.stream().mapToLong(SegmentProducers::sealedByMillis),
            SEGMENT_EXPIRY_MILLIS,
            now);
  }

  /** Dates what has no date, or one in the future, and forgets what has expired. */
  public void age(MajorityTime now) {
    List.copyOf(names.values()).forEach(named -> ageAbandoned(named, now));
    for (NamedProducer named : List.copyOf(names.values())) {
      if (named.usedByMillis() > now.latestMillis()) {
        put(named.dated(now.latestMillis()));
      } else if (now.earliestMillis() - named.usedByMillis() > NAME_EXPIRY_MILLIS) {
        remove(named);
      }
    }
    for (int left = segments.size(); left > 0; left--) {
      SegmentProducers segment = segments.removeFirst();
      segments.add(segment.dated(Math.min(segment.sealedByMillis(), now.latestMillis())));
    }
    while (!segments.isEmpty()
        && now.earliestMillis() - segments.getFirst().sealedByMillis() > SEGMENT_EXPIRY_MILLIS) {
      forgetOldestSegment();
    }
  }

  public Saved save() {
    return new Saved(
        List.copyOf(names.values()),
        List.copyOf(segments),
        forgottenThrough,
        new TreeMap<>(reportedEnds));
  }

  /**
   * Reduces the last segments of a topic that is being deleted to the numbers that names which
   * outlive it have not reported. Those are the batches in flight, so they are few.
   */
  public List<CopySummary> outlivingTopic(List<CopySummary> ends) {
    int room = MAX_UNREPORTED;
    List<CopySummary> reduced = new ArrayList<>();
    for (CopySummary end : ends) {
      Map<ProducerId, Long> unreported = new LinkedHashMap<>();
      for (Map.Entry<ProducerId, Long> row : end.lastSequences().entrySet()) {
        NamedProducer named = withId(row.getKey());
        if (named != null
            && named.outlivesTopic()
            && row.getValue() >= named.next()
            && room-- > 0) {
          unreported.put(row.getKey(), row.getValue());
        }
      }
      reduced.add(new CopySummary(0, 0, 0, unreported));
    }
    return reduced;
  }

  /** What is kept when the topic is deleted. */
  public Saved outlivingTopic() {
    return new Saved(
        names.values().stream().filter(NamedProducer::outlivesTopic).toList(),
        List.of(),
        StepFunction.NONE,
        Map.of());
  }

  public void restore(Saved saved) {
    saved.names().forEach(this::add);
    saved.segments().forEach(this::add);
    forgottenThrough = saved.forgottenThrough();
    reportedEnds.putAll(saved.reportedEnds());
  }

  long names() {
    return names.size();
  }

  long namesOf(long owner) {
    return namesByOwner.getOrDefault(owner, 0);
  }

  long steps() {
    return steps;
  }

  long rows() {
    return rows;
  }

  long hashes() {
    return hashes;
  }

  /**
   * Forgets the records' hashes of the names unused for longest, until at most so many are left.
   */
  void limitHashes(long most) {
    for (NamedProducer named : List.copyOf(names.values())) {
      if (hashes > most && named.recentBatches().spareHashes() > 0) {
        put(named.with(named.recentBatches().withFirstHashesOnly()));
      }
    }
  }

  /** Forgets the oldest segments' unnamed producers, until at most so many rows are left. */
  void limitRows(long most) {
    while (rows > most) {
      forgetOldestSegment();
    }
  }

  /** Raises the floors of the names unused for longest, until at most so many steps are left. */
  void limitSteps(long most) {
    for (NamedProducer named : List.copyOf(names.values())) {
      if (steps > most && !named.ahead().isEmpty()) {
        put(named.skippedTo(named.ahead().highest() + 1));
      }
    }
  }

  private static boolean isDue(LongStream dates, long expiryMillis, MajorityTime now) {
    return dates.anyMatch(
        date -> date > now.latestMillis() || now.earliestMillis() - date > expiryMillis);
  }

  private void ageAbandoned(NamedProducer named, MajorityTime now) {
    RecentBatches recent = named.recentBatches();
    if (recent.abandoned().isEmpty()) {
      return;
    }
    if (recent.restartedByMillis() > now.latestMillis()) {
      put(named.with(recent.dated(now.latestMillis())));
    } else if (now.earliestMillis() - recent.restartedByMillis() > NAME_EXPIRY_MILLIS) {
      put(named.with(recent.withoutAbandoned()));
    }
  }

  private @Nullable NamedProducer withId(ProducerId id) {
    ProducerId name = namesById.get(id);
    return name == null ? null : names.get(name);
  }

  private void forgetOldestSegment() {
    SegmentProducers oldest = segments.removeFirst();
    rows -= oldest.weight();
    doubtSegment(oldest.segment(), oldest.keys());
  }

  private void add(SegmentProducers segment) {
    segments.add(segment);
    rows += segment.weight();
  }

  private void add(NamedProducer named) {
    namesById.put(named.id(), named.name());
    put(named);
  }

  private void remove(NamedProducer named) {
    names.remove(named.name());
    namesById.remove(named.id());
    namesByOwner.computeIfPresent(named.owner(), (owner, count) -> count == 1 ? null : count - 1);
    steps -= named.weight();
    hashes -= named.recentBatches().spareHashes();
  }

  private void use(NamedProducer named) {
    NamedProducer used = named.dated(UNDATED);
    put(used);
    names.putLast(used.name(), used);
  }

  private void put(NamedProducer named) {
    NamedProducer old = names.put(named.name(), named);
    steps += named.weight() - (old == null ? 0 : old.weight());
    hashes +=
        named.recentBatches().spareHashes() - (old == null ? 0 : old.recentBatches().spareHashes());
    if (old == null) {
      namesByOwner.merge(named.owner(), 1, Integer::sum);
    }
  }
}
