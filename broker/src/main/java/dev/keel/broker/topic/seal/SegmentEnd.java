package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.wire.DataRequest.Fence;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a seal has found that a segment ends, and the copies that may reach further.
 *
 * @param replies the fences that it was found from, or none if the writer reported it
 * @param possibleGap set if acknowledged records may lie beyond it
 * @param inDoubt whether it rests on a replica that may have lost writes, and lacks another for
 *     good
 */
record SegmentEnd(
    CopySummary summary,
    List<PossibleTail> tails,
    List<Fence.Fenced> replies,
    @Nullable PossibleGap possibleGap,
    boolean inDoubt) {
  SegmentEnd(CopySummary summary, List<PossibleTail> tails) {
    this(summary, tails, List.of(), null, false);
  }

  static SegmentEnd of(
      Segment segment, CopySummary summary, Stream<DiskId> unheard, List<BootHistory> witnesses) {
    long end = Math.max(segment.start(), summary.end());
    return new SegmentEnd(
        summary,
        unheard.map(disk -> new PossibleTail(segment.id(), disk, end, witnesses)).toList());
  }

  /** Whether it rests on a disk that has been restarted, and so perhaps restored. */
  boolean mayBeRolledBack() {
    return replies.stream().anyMatch(reply -> !reply.witness().past().isEmpty());
  }

  /** The same end, as found from these replies and not from the segment's writer. */
  SegmentEnd foundFrom(List<Fence.Fenced> fences, boolean doubted) {
    return new SegmentEnd(summary, tails, fences, possibleGap, doubted);
  }

  /**
   * Stops the cursors that have read beyond this end, and before {@code to}, unless all are
   * stopped.
   */
  PossibleGap gapUpTo(long to, Segment segment, long nowMillis) {
    return possibleGap != null
        ? possibleGap
        : new PossibleGap(
            segment.keys(), to, nowMillis, Math.max(segment.start(), summary.end()) + 1);
  }

  /**
   * For an end that no majority has confirmed. A writer that has run all along has every record, so
   * nothing is missing if it has replied.
   */
  SegmentEnd withoutMajority(Segment segment, long nowMillis) {
    return FenceQuorum.includeWriter(segment.placement(), replies)
        ? this
        : new SegmentEnd(
            summary,
            tails,
            replies,
            new PossibleGap(segment.keys(), segment.positionLimit(), nowMillis),
            inDoubt);
  }
}
