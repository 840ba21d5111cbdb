package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.state.RecoveryStep;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The fenced copies of one segment. They are prefixes of one sequence. */
final class SegmentCopies {

  private record Copy(DiskId holder, CopySummary intact, long held, long tailFrom) {}

  /** The longest first. */
  private final List<Copy> copies = new ArrayList<>(3);

  private SegmentDescriptor descriptor;
  private long highestStart;
  private long sealedEnd;
  private long auditedEnd;
  private long tailFrom = Long.MAX_VALUE;
  private List<DiskId> unfenced = List.of();
  private List<DiskId> lastFollowers = List.of();

  SegmentCopies(SegmentDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  void add(DiskId holder, FenceTopic.Copy copy, boolean audited) {
    if (copy.descriptor().settingsVersion() > descriptor.settingsVersion()) {
      descriptor = copy.descriptor();
    }
    sealedEnd = Math.max(sealedEnd, copy.descriptor().sealedEnd());
    highestStart = Math.max(highestStart, copy.start());
    TailMark tail = copy.descriptor().tail();
    long marked = tail == null ? Long.MAX_VALUE : Math.max(segment().start(), tail.from());
    tailFrom = Math.min(tailFrom, marked);
    if (audited) {
      auditedEnd = Math.max(auditedEnd, Math.min(copy.held(), marked));
    }
    if (copy.unfenced()) {
      unfenced = Stream.concat(unfenced.stream(), Stream.of(holder)).toList();
    }
    if (!copy.lastFollowers().isEmpty() && copy.held() == copy.intact().end()) {
      lastFollowers = copy.lastFollowers();
    }
    if (copy.held() > 0) {
      copies.add(new Copy(holder, copy.intact(), copy.held(), marked));
      copies.sort(
          Comparator.comparingLong((Copy each) -> -each.intact().end())
              .thenComparingLong(each -> each.holder().value()));
    }
  }

  SegmentDescriptor descriptor() {
    return descriptor;
  }

  Segment segment() {
    return descriptor.segment();
  }

  long number() {
    return segment().id().number();
  }

  /** A broker trims only on a committed entry, so the word of one is enough. */
  long keptFrom() {
    return Math.max(segment().start(), highestStart);
  }

  boolean hasRecords() {
    return !copies.isEmpty();
  }

  /**
   * Whether it is certainly the last segment of its keys, and has all its records. A seal needs the
   * writer, or both followers. So there was none if the writer wrote until the recovery, and one of
   * its followers had not been fenced.
   */
  boolean wasNeverSealed() {
    return lastFollowers.stream().anyMatch(unfenced::contains);
  }

  /** The position up to which so many copies are intact. */
  long endOn(int count) {
    return Math.max(
        segment().start(), copies.size() < count ? 0 : copies.get(count - 1).intact().end());
  }

  /** How far an intact copy is known to lie within the seal, by the word of a completed one. */
  long sealedUpTo() {
    return Math.min(sealedEnd, endOn(1));
  }

  /** Where an audit was told that the segment ends, or else the highest long. */
  long tailFrom() {
    return tailFrom;
  }

  /** How far some copy is intact, short of what an audit has marked on that copy. */
  long unmarkedEnd() {
    return copies.stream()
        .map(copy -> Math.min(copy.intact().end(), copy.tailFrom()))
        .reduce(segment().start(), Math::max);
  }

  /** How far the copies reach unmarked, of holders that have been audited since any loss. */
  long auditedEnd() {
    return auditedEnd;
  }

  /** A seal at {@code end} must complete these copies again, which removes their marks. */
  List<DiskId> markedBefore(long end) {
    return holders(copy -> copy.tailFrom() < end);
  }

  long lastTimestampMillis() {
    return copies.isEmpty() ? 0 : copies.getFirst().intact().lastTimestampMillis();
  }

  List<DiskId> intactUpTo(long end) {
    return holders(copy -> copy.intact().end() >= end);
  }

  List<DiskId> reachingBeyond(long end) {
    return holders(copy -> copy.held() > end);
  }

  /**
   * Some copy must be intact up to {@code end}. The producers are left empty if none has them, and
   * the size is 0 if each has a tail, or any is trimmed.
   */
  RecoveryStep.Finding.Sealed sealedAt(long end) {
    List<DiskId> holders = holders(copy -> true);
    List<DiskId> replicas =
        intactUpTo(end).size() >= ZoneRule.REPLICAS
            ? holders
            : Stream.concat(segment().placement().replicas().stream(), holders.stream())
                .distinct()
                .toList();
    // A copy forgets its producers once it is marked complete.
    List<DiskId> complete =
        holders(copy -> copy.intact().end() >= end && copy.intact().lastSequences().isEmpty());
    List<DiskId> marked = markedBefore(end);
    CopySummary nearest =
        copies.stream()
            .map(Copy::intact)
            .filter(copy -> copy.end() >= end)
            .min(
                Comparator.comparingLong(CopySummary::end)
                    .thenComparing(copy -> copy.lastSequences().isEmpty()))
            .orElseThrow();
    return new RecoveryStep.Finding.Sealed(
        SealedSegment.undated(
            segment().startingAt(Math.min(keptFrom(), end)),
            end,
            nearest.end() == end && keptFrom() == segment().start() ? nearest.bytes() : 0,
            nearest.lastTimestampMillis(),
            replicas),
        replicas.stream()
            .filter(disk -> !complete.contains(disk) || marked.contains(disk))
            .toList(),
        nearest.end() == end ? nearest.lastSequences() : Map.of(),
        Map.of());
  }

  private List<DiskId> holders(Predicate<Copy> test) {
    return copies.stream().filter(test).map(Copy::holder).toList();
  }
}
