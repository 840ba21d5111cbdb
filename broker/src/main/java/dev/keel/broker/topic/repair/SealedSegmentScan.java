package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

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

  /** Runs {@code step} on the rest, as many as fit in a command at a time, until one fails. */
  void forEachBatch(
      Loop loop, BiConsumer<List<SealedSegment>, Callback<Done>> step, Callback<Done> done) {
    proceed(List.of(), loop, step, done);
  }

  private void proceed(
      List<SealedSegment> found,
      Loop loop,
      BiConsumer<List<SealedSegment>, Callback<Done>> step,
      Callback<Done> done) {
    if (!found.isEmpty()) {
      int count = Math.min(found.size(), TopicCommand.MAX_SEGMENTS);
      step.accept(
          found.subList(0, count),
          done.delegateFailure(
              stepped -> proceed(found.subList(count, found.size()), loop, step, done)));
    } else if (isFinished()) {
      done.ok(Done.DONE);
    } else {
      loop.schedule(ReplicaCensus.BETWEEN_TURNS, () -> proceed(next(), loop, step, done));
    }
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
