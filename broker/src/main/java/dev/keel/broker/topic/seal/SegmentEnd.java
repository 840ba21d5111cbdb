package dev.keel.broker.topic.seal;

import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Fence;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a seal has found that a segment ends, and the copies that may reach further.
 *
 * @param replies the fences that it was found from, or none if the writer reported it
 */
record SegmentEnd(CopySummary summary, List<PossibleTail> tails, List<Fence.Fenced> replies) {
  SegmentEnd(CopySummary summary, List<PossibleTail> tails) {
    this(summary, tails, List.of());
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
  SegmentEnd foundFrom(List<Fence.Fenced> fences) {
    return new SegmentEnd(summary, tails, fences);
  }
}
