package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.protocol.cluster.DiskId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Lists the sealed segments that had certain replicas when the scan began, one turn's worth at a
 * time. A segment may have changed or expired since.
 */
final class SealedSegmentScan {
  private final Deque<SegmentPage> pages;
  private final Set<List<DiskId>> replicas;

  SealedSegmentScan(List<SegmentPage> pages, Set<List<DiskId>> replicas) {
    this.pages = new ArrayDeque<>(pages);
    this.replicas = replicas;
  }

  boolean isFinished() {
    return pages.isEmpty();
  }

  /** The matches among the next few pages, which may be none. */
  List<SealedSegment> next() {
    List<SealedSegment> matches = new ArrayList<>();
    for (int budget = ReplicaCensus.SEGMENTS_PER_TURN; budget > 0 && !pages.isEmpty(); ) {
      SegmentPage page = pages.remove();
      budget -= page.size();
      page.segments().stream()
          .filter(segment -> replicas.contains(segment.replicas()))
          .forEach(matches::add);
    }
    return matches;
  }
}
