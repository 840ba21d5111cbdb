package dev.keel.client.internal.produce;

import static java.util.Objects.requireNonNull;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes one producer's records for one topic, each to the {@link ProducePipeline} of its key's
 * range. When a pipeline fails, its records wait here, in order, until the topic's vnode has
 * located the new active segment.
 */
final class TopicAccumulator {
  private static final Failure TIMED_OUT =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "No broker took the record in time: check that a majority of them is up.");

  private static final Failure TOPIC_DELETED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The topic was deleted, perhaps with this record in it, and has been made again.");

  private static final Failure FORGOTTEN =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The topic has forgotten the producer since the record was sent, and cannot tell whether it has it.");

  /**
   * A look-up may outlive the records that began it, so that later ones find their pipeline open.
   */
  private static final Duration MIN_LOCATE_TIMEOUT = Duration.ofSeconds(1);

  private final ClientSession session;
  private final InFlightWindows inFlightWindows;
  private final RecordAccumulator owner;
  private final TopicName topic;
  private final ProducerId producer;
  private final @Nullable NamedSequence named;
  private final @Nullable LeaderEpoch leaderEpoch;
  private final NavigableMap<Long, ProducePipeline> pipelines = new TreeMap<>();
  private final Queue<PendingRecord> unrouted =
      new PriorityQueue<>(Comparator.comparingLong(record -> record.sequence));
  private final List<SegmentId> failedSegments = new ArrayList<>();
  private long lastSequence;
  private int maxRecordBytes;
  private int failures;
  private Failure lastFailure = TIMED_OUT;
  private boolean locating;

  TopicAccumulator(
      ClientSession session,
      InFlightWindows inFlightWindows,
      RecordAccumulator owner,
      TopicName topic,
      ProducerOptions options,
      NameTerms terms) {
    this.inFlightWindows = inFlightWindows;
    this.session = session;
    this.owner = owner;
    this.topic = topic;
    this.leaderEpoch = terms.leaderEpoch();
    String name = options.name();
    this.producer = name != null ? terms.idOf(name) : ProducerId.anonymous(session.loop().random());
    this.lastSequence = options.firstSequence(); // On the wire, numbers begin at 1.
    this.named =
        name == null
            ? null
            : new NamedSequence(
                session, topic, producer, lastSequence + 1, terms, this::claimAgain);
  }

  @Nullable LeaderEpoch leaderEpoch() {
    return leaderEpoch;
  }

  void add(PendingRecord record) {
    if (maxRecordBytes > 0 && record.size > maxRecordBytes) {
      owner.reject(record, tooLarge());
      return;
    }
    record.sequence = ++lastSequence;
    if (named != null) {
      named.add(record);
    }
    ProducePipeline pipeline = pipelineOf(record);
    if (pipeline == null) {
      // If nothing waits, those that failed have given up. Their backoff might outlast this one
      // too.
      failures = locating ? failures : 0;
      unrouted.add(record);
      locateSoon();
    } else if (!offer(record, pipeline)) {
      settle(record, pipeline);
    }
  }

  /** Has the vnode record how far a named producer's records are acknowledged. */
  void report(Callback<Done> done) {
    if (named == null) {
      done.ok(Done.DONE);
    } else {
      named.report(done);
    }
  }

  /** Only a new pipeline's first success resets the backoff: the others were not failing. */
  void resetBackoff() {
    failures = 0;
  }

  /** A writer has acknowledged a batch that ends with this number, and before this position. */
  void noteStored(SegmentLocation in, long sequence, long end) {
    if (named != null) {
      named.noteStored(in, sequence, end);
    }
  }

  void acknowledged(PendingRecord record, Receipt receipt) {
    if (named != null) {
      named.acknowledged(record);
    }
    owner.succeed(record, receipt);
  }

  /** Takes back the records of a failed pipeline, which has nothing in flight any more. */
  void reroute(ProducePipeline pipeline, List<PendingRecord> records, Failure why) {
    pipelines.remove(pipeline.range().from());
    if (why.code() == ErrorCode.CONFLICT || why.isAccessDenied()) {
      records.forEach(record -> owner.fail(record, why));
      // No writer would answer otherwise.
      return;
    }
    failedSegments.add(pipeline.segment());
    unrouted.addAll(records);
    tryAgain(why);
  }

  /** Keeps the reason to give for records that time out. */
  void rememberFailure(Failure why) {
    lastFailure =
        switch (why.code()) {
          case UNAVAILABLE, OVERLOADED, MINORITY, DISK_FULL -> why;
          default -> TIMED_OUT;
        };
  }

  /** Fails the records whose time is up, and says how many nanoseconds the next has left. */
  long expire(long now) {
    List<PendingRecord> overdue = new ArrayList<>();
    LongSummaryStatistics left = new LongSummaryStatistics();
    Predicate<PendingRecord> isOverdue =
        record -> {
          if (record.deadlineNanos - now > 0) {
            left.accept(record.deadlineNanos - now);
            return false;
          }
          return overdue.add(record);
        };
    pipelines.values().forEach(pipeline -> pipeline.dropOverdue(isOverdue));
    unrouted.removeIf(isOverdue);
    overdue.forEach(record -> owner.fail(record, lastFailure));
    return left.getMin();
  }

  /** Fails all that is unacknowledged, and sends nothing more. */
  void stop(Failure why) {
    pipelines.values().forEach(pipeline -> unrouted.addAll(pipeline.stop()));
    pipelines.clear();
    failUnrouted(lastSequence, why);
  }

  private @Nullable ProducePipeline pipelineOf(PendingRecord record) {
    Map.Entry<Long, ProducePipeline> nearest = pipelines.floorEntry(record.keyHash);
    return nearest != null && nearest.getValue().range().contains(record.keyHash)
        ? nearest.getValue()
        : null;
  }

  /** Adds the record to its pipeline, unless its result is known without sending it. */
  private boolean offer(PendingRecord record, ProducePipeline pipeline) {
    boolean mustSend = resultWithoutSending(record, pipeline) == null;
    if (mustSend) {
      pipeline.add(record);
    }
    return mustSend;
  }

  private void settle(PendingRecord record, ProducePipeline pipeline) {
    switch (requireNonNull(resultWithoutSending(record, pipeline))) {
      case Result.Ok<Receipt>(var receipt) -> acknowledged(record, receipt);
      case Result.Failed<Receipt>(var failure) -> owner.fail(record, failure);
    }
  }

  private @Nullable Result<Receipt> resultWithoutSending(
      PendingRecord record, ProducePipeline pipeline) {
    ProducerHistory history = pipeline.history();
    if (record.size > maxRecordBytes) {
      return Result.failed(tooLarge());
    } else if (record.mayBeInEarlierTopicThan(pipeline.segment().topic())) {
      return Result.failed(TOPIC_DELETED);
    } else if (history.claim() != null && record.sequence < history.claim().floor()) {
      return Result.failed(NameClaim.NUMBER_PASSED);
    } else if (record.sequence <= history.lastSequence().at(record.keyHash)) {
      return Result.ok(new Receipt(Optional.empty()));
    } else if (record.mayBeStored()
        && record.triedSince <= history.forgottenThrough().at(record.keyHash)) {
      return Result.failed(FORGOTTEN);
    }
    return null;
  }

  /**
   * The topic no longer knows the name: it has expired, or the topic was made again, revived or
   * restored. A new claim could not tell a resend for one, and must not vouch for what was
   * acknowledged before it.
   */
  private void claimAgain() {
    requireNonNull(named).dropClaim();
    pipelines.values().forEach(pipeline -> unrouted.addAll(pipeline.stop()));
    pipelines.clear();
    if (unrouted.stream().anyMatch(PendingRecord::mayBeStored) || named.hasAcknowledgedAhead()) {
      failUnrouted(lastSequence, FORGOTTEN);
    }
    locateSoon();
  }

  private void tryAgain(Failure why) {
    failures++;
    rememberFailure(why);
    locateSoon();
  }

  private void locateSoon() {
    if (!locating && !unrouted.isEmpty()) {
      locating = true;
      session.retries().after(failures, this::locate);
    }
  }

  private void locate() {
    long now = session.loop().nanoTime();
    while (!unrouted.isEmpty() && unrouted.element().deadlineNanos - now <= 0) {
      owner.fail(unrouted.remove(), lastFailure);
    }
    if (unrouted.isEmpty()) {
      locating = false;
      return;
    }
    long wanted =
        unrouted.stream().mapToLong(record -> record.deadlineNanos - now).max().orElseThrow();
    Duration limit =
        Duration.ofNanos(
            Math.clamp(
                wanted, MIN_LOCATE_TIMEOUT.toNanos(), ClientSession.REQUEST_TIMEOUT.toNanos()));
    long askedAfter = lastSequence;
    Consumer<Failure> onFailure = failure -> notLocated(askedAfter, failure);
    if (named != null && !named.isClaimed()) {
      named.claim(limit, Callback.of(claimed -> locate(), onFailure));
    } else {
      session.call(nextLookUp(), limit, Callback.of(this::located, onFailure));
    }
  }

  private Locate nextLookUp() {
    KeySet withoutPipeline = KeySet.ALL;
    for (ProducePipeline pipeline : pipelines.values()) {
      withoutPipeline = withoutPipeline.minus(KeySet.of(pipeline.range()));
    }
    List<SegmentId> suspects = List.copyOf(failedSegments);
    failedSegments.clear();
    return new Locate(
        topic,
        null,
        withoutPipeline.at(SegmentLocation.TAIL),
        suspects,
        producer,
        null,
        leaderEpoch);
  }

  private void located(Locate.Locations found) {
    boolean isFirst = maxRecordBytes == 0;
    maxRecordBytes = session.maxRecordBytes();
    if (named != null && isFirst) {
      rejectFromFirstOversized();
    }
    if (named != null && !named.isKnownIn(found)) {
      locating = false;
      claimAgain();
      return;
    } else if (named != null) {
      named.noteStored(found.history());
    }
    found.locations().forEach(location -> openPipeline(location, found.history()));
    List<PendingRecord> withoutPipeline = new ArrayList<>();
    Map<PendingRecord, ProducePipeline> settled = new LinkedHashMap<>();
    while (!unrouted.isEmpty()) {
      PendingRecord record = unrouted.remove();
      ProducePipeline pipeline = pipelineOf(record);
      if (pipeline == null) {
        withoutPipeline.add(record);
      } else if (!offer(record, pipeline)) {
        settled.put(record, pipeline);
      }
    }
    unrouted.addAll(withoutPipeline);
    // A failure stops a named producer, so all the other records must be in their places first.
    settled.forEach(this::settle);
    if (named != null) {
      named.located(found.history());
    }
    locating = false;
    if (!unrouted.isEmpty()) {
      tryAgain(TIMED_OUT);
    }
  }

  /** The limit was not known when these were numbered, and none has been sent. */
  private void rejectFromFirstOversized() {
    List<PendingRecord> rejected =
        unrouted.stream()
            .sorted(Comparator.comparingLong(record -> record.sequence))
            .dropWhile(record -> record.size <= maxRecordBytes)
            .toList();
    if (!rejected.isEmpty()) {
      unrouted.removeIf(record -> record.sequence >= rejected.getFirst().sequence);
      rejected.forEach(record -> owner.reject(record, tooLarge()));
    }
  }

  /**
   * After a merge, the other half's old pipeline may still hold earlier records. It is retired
   * first, and the merged range gets a pipeline only once those records are back here, ahead of the
   * later ones.
   */
  private void openPipeline(SegmentLocation location, ProducerHistory history) {
    KeyRange range = location.range();
    List<ProducePipeline> overlapping =
        pipelines.values().stream()
            .filter(
                pipeline -> range.contains(pipeline.range()) || pipeline.range().contains(range))
            .toList();
    overlapping.forEach(ProducePipeline::retire);
    if (overlapping.stream().noneMatch(pipelines::containsValue)) {
      pipelines.put(
          range.from(),
          new ProducePipeline(
              inFlightWindows.to(location.sources().getFirst()),
              this,
              producer,
              location,
              history));
    }
  }

  /**
   * "No such topic" says nothing of records sent after the look-up began: the topic may have been
   * created since.
   */
  private void notLocated(long askedAfter, Failure failure) {
    locating = false;
    if (failure.isTransient()) {
      tryAgain(failure);
      return;
    }
    failUnrouted(askedAfter, failure);
    if (unrouted.isEmpty() && pipelines.isEmpty()) {
      owner.forget(topic, this);
    }
    locateSoon();
  }

  private void failUnrouted(long upToSequence, Failure why) {
    while (!unrouted.isEmpty() && unrouted.element().sequence <= upToSequence) {
      owner.fail(unrouted.remove(), why);
    }
  }

  private Failure tooLarge() {
    return Failure.refused(
        ErrorCode.TOO_LARGE,
        "A record may hold at most " + maxRecordBytes + " bytes: send a smaller one.");
  }
}
