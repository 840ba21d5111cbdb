package dev.keel.broker.topic.recovery;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.seal.RestoreGap;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.RecoveryStep;
import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.LastNamedBatch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Commits what a {@link SegmentChain} finds of one topic, and gives the topic new active segments.
 */
final class TopicRebuild {
  private static final int SEGMENTS_PER_TURN = 1000;
  private static final int READ_BYTES = 512 << 10;
  private static final int MAX_SEQUENCES_PER_COMMAND = 50_000;

  private static final class Scanned {
    final Map<ProducerId, Long> sequences = new LinkedHashMap<>();
    final Map<ProducerId, Long> unknownNames = new LinkedHashMap<>();
    long bytes;
  }

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final Topic topic;
  private final TopicCopies copies;
  private final SegmentChain chain;
  private final Deque<List<Finding>> remaining = new ArrayDeque<>();
  private final Set<Long> withoutNames;
  private final Set<Long> scanned = new HashSet<>();
  private final long nowMillis;

  TopicRebuild(TopicContext context, SegmentPlacer placer, Topic topic, TopicCopies copies) {
    this.context = context;
    this.placer = placer;
    this.topic = topic;
    this.copies = copies;
    this.nowMillis = context.loop().wallMillis();
    this.withoutNames = copies.sealedWithoutNames();
    this.chain = new SegmentChain(topic, copies);
  }

  void run(Callback<Done> done) {
    if (chain.advance(SEGMENTS_PER_TURN)) {
      remaining.addAll(chain.findings());
      adopt(done);
    } else {
      context.loop().schedule(Duration.ofMillis(1), () -> run(done));
    }
  }

  /** One command at a time, so that what has been applied is always a prefix. */
  private void adopt(Callback<Done> done) {
    List<Finding> batch = new ArrayList<>();
    int sequences = 0;
    while (!remaining.isEmpty()
        && batch.size() < TopicCommand.MAX_SEGMENTS
        && sequences < MAX_SEQUENCES_PER_COMMAND) {
      List<Finding> next = remaining.getFirst();
      if (next.getFirst() instanceof Finding.Sealed sealed) {
        if (needsScan(sealed)) {
          if (batch.isEmpty()) {
            scan(sealed, sealed.segment().segment().start(), new Scanned(), done);
            return;
          }
          break;
        }
        sequences += sealed.lastSequences().size() + sealed.unknownNames().size();
      }
      batch.addAll(next);
      remaining.removeFirst();
    }
    if (batch.isEmpty()) {
      propose(reopening(), done);
    } else {
      propose(
          new RecoveryStep.Adopt(topic.id(), batch), done.delegateFailure(adopted -> adopt(done)));
    }
  }

  /**
   * A name's resend must not be stored twice. But a complete copy has forgotten its producers, and
   * only the batches have the names that the survivor lacks, or the size without a tail.
   */
  private boolean needsScan(Finding.Sealed sealed) {
    long number = sealed.segment().id().number();
    Set<ProducerId> producers = sealed.lastSequences().keySet();
    if (scanned.contains(number)) {
      return false;
    } else if (sealed.segment().bytes() == 0
        || (producers.isEmpty() && topic.producers().hasNames())) {
      return true;
    }
    return sealed.segment().lastTimestampMillis() > nowMillis - LastNamedBatch.RESEND_MILLIS
        && (producers.isEmpty()
            ? !withoutNames.contains(number)
            : producers.stream().anyMatch(id -> id.isNamed() && !topic.producers().knows(id)));
  }

  private void note(Batch batch, Scanned found) {
    found.bytes += batch.records().length();
    found.sequences.put(batch.producer(), batch.lastSequence());
    if (batch.isNamed()
        && !topic.producers().knows(batch.producer())
        && LastNamedBatch.of(batch).mayBeResentAt(nowMillis)) {
      found.unknownNames.put(batch.sender(), batch.lastSequence());
    }
  }

  private void scan(Finding.Sealed sealed, long from, Scanned found, Callback<Done> done) {
    SealedSegment segment = sealed.segment();
    if (from >= segment.end()) {
      List<Finding> findings = new ArrayList<>(remaining.removeFirst());
      SealedSegment sized = segment.bytes() > 0 ? segment : segment.withBytes(found.bytes);
      findings.set(
          0, new Finding.Sealed(sized, sealed.unfinished(), found.sequences, found.unknownNames));
      scanned.add(segment.id().number());
      remaining.addFirst(findings);
      adopt(done);
      return;
    }
    var read = new ReadCopy(segment.id(), from, segment.end(), READ_BYTES, true);
    Gather.<DiskId, ReadCopy.Batches>first(
        requireNonNull(copies.segments().get(segment.id().number())).intactUpTo(segment.end()),
        (holder, answered) -> context.replicas().call(holder, read, answered),
        done.delegateFailure(
            chunk -> {
              chunk.batches().forEach(batch -> note(batch, found));
              scan(sealed, chunk.batches().getLast().end(), found, done);
            }));
  }

  private RecoveryStep reopening() {
    List<KeyRange> ranges = latestRanges();
    long notBeforeMillis =
        topic.ranges().stream()
            .map(ActiveRange::notBeforeMillis)
            .reduce(copies.lastTimestampMillis(), Math::max);
    long start = firstUnusedPosition();
    return new RecoveryStep.Reopen(
        topic.id(),
        ranges,
        placer.place(ranges.size(), List.of(), List.of()),
        start,
        notBeforeMillis,
        chain.predecessors(),
        possibleGaps(ranges, start));
  }

  /**
   * A range may have gone on in a segment that only lost brokers knew of, unless its copies show
   * otherwise. The descriptors give the possible gaps of earlier revivals and recoveries.
   */
  private List<PossibleGap> possibleGaps(List<KeyRange> ranges, long start) {
    Set<PossibleGap> gaps = new LinkedHashSet<>(copies.possibleGaps());
    Set<KeyRange> whole =
        copies.lastOfEachRange().stream()
            .filter(SegmentCopies::wasNeverSealed)
            .map(last -> last.segment().keys())
            .collect(Collectors.toSet());
    ranges.stream()
        .filter(keys -> !whole.contains(keys))
        .forEach(keys -> gaps.add(new PossibleGap(keys, start, context.loop().wallMillis())));
    return List.copyOf(gaps);
  }

  /** An earlier attempt at this recovery may have chosen it, and nobody has used it since. */
  private long firstUnusedPosition() {
    long highest = chain.highestPosition();
    return topic.ranges().stream()
        .filter(range -> range.id().number() >= context.topics().counterFloor())
        .map(range -> range.segment().start())
        .filter(start -> start == highest)
        .findAny()
        .orElseGet(
            () ->
                RestoreGap.beyondUnseenGaps(highest, unseenRecoveries(), context.loop().random()));
  }

  /** The earlier ones since the newest known segment, whose number shows how many came before. */
  private long unseenRecoveries() {
    long newest =
        topic.ranges().stream()
            .map(range -> range.id().number())
            .reduce(copies.segments().isEmpty() ? 0 : copies.segments().lastKey(), Math::max);
    return Math.max(0, context.topics().counterFloor() - 1 - newest) / RecoveryFence.COUNTER_SPAN;
  }

  /** Any ranges would be right. These are the last that were seen, which suited the load. */
  private List<KeyRange> latestRanges() {
    NavigableMap<Long, KeyRange> byNumber = new TreeMap<>();
    topic.ranges().forEach(range -> byNumber.put(range.id().number(), range.keys()));
    copies.lastOfEachRange().forEach(last -> byNumber.put(last.number(), last.segment().keys()));
    NavigableMap<Long, KeyRange> ranges = new TreeMap<>();
    KeyRange.cut(topic.settings().minRanges()).forEach(keys -> ranges.put(keys.from(), keys));
    for (KeyRange keys : byNumber.values()) {
      while (rangeAt(ranges, keys).width() > keys.width()) {
        rangeAt(ranges, keys).halves().forEach(half -> ranges.put(half.from(), half));
      }
      ranges.subMap(keys.from(), keys.to()).clear();
      ranges.put(keys.from(), keys);
    }
    return ranges.size() <= TopicSettings.MAX_RANGES
        ? List.copyOf(ranges.values())
        : KeyRange.cut(TopicSettings.MAX_RANGES);
  }

  private static KeyRange rangeAt(NavigableMap<Long, KeyRange> ranges, KeyRange keys) {
    return requireNonNull(ranges.floorEntry(keys.from())).getValue();
  }

  private void propose(RecoveryStep step, Callback<Done> done) {
    context.leadership().propose(new TopicCommand.Recover(step), done);
  }
}
