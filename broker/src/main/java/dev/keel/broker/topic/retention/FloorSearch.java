package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.Floor;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.wire.DataRequest.FindLastRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds, for each slice of a topic's keys, the position after its last record in some segments.
 *
 * <p>A segment's end is too high for the slices that had no record there: their cursors would
 * expire having missed nothing. So a segment that spans several slices is read backward, until each
 * slice's last record is found. One within a single slice, as in a topic that has never been split,
 * is not read at all.
 */
final class FloorSearch {
  private static final long SCAN_CHUNK_BYTES = 1 << 20;

  private final TopicContext context;
  private final NavigableSet<Long> boundaries;
  private final Deque<SealedSegment> newestLast;
  private final Predicate<SealedSegment> giveUp;
  private final Callback<Floor> done;
  private StepFunction floor = StepFunction.NONE;
  private Floor unread = Floor.exactly(StepFunction.NONE);

  /** {@code giveUp} is asked of each segment that no replica reads, and may end the search. */
  FloorSearch(
      TopicContext context,
      NavigableSet<Long> boundaries,
      List<SealedSegment> segments,
      Predicate<SealedSegment> giveUp,
      Callback<Floor> done) {
    this.context = context;
    this.boundaries = boundaries;
    this.newestLast = new ArrayDeque<>(segments);
    this.giveUp = giveUp;
    this.done = done;
  }

  void start() {
    while (!newestLast.isEmpty()) {
      SealedSegment sealed = newestLast.removeLast();
      KeyRange keys = sealed.segment().keys();
      if (boundariesWithin(keys).isEmpty()) {
        floor = floor.max(StepFunction.over(keys, sealed.end()));
      } else if (!isFoundFor(keys)) {
        scanBackFrom(sealed, sealed.end());
        return;
      }
    }
    done.ok(unread.max(Floor.exactly(floor)));
  }

  private void scanBackFrom(SealedSegment sealed, long until) {
    Segment segment = sealed.segment();
    long records =
        Math.ceilDiv(
            SCAN_CHUNK_BYTES * (sealed.end() - segment.start()), Math.max(1, sealed.bytes()));
    long from = Math.max(segment.start(), until - records);
    List<Long> slices = new ArrayList<>(boundariesWithin(segment.keys()));
    slices.addFirst(segment.keys().from());
    slices.addLast(segment.keys().to());
    var request = new FindLastRecords(sealed.id(), from, until, slices);
    Gather.<DiskId, FindLastRecords.Found>first(
        sealed.replicas().stream()
            .sorted(Comparator.comparing(disk -> !context.isUsable(disk)))
            .toList(),
        (replica, answered) -> context.replicas().call(replica, request, answered),
        Callback.of(
            found -> {
              floor = floor.max(found.ends());
              if (from == segment.start() || isFoundFor(segment.keys())) {
                start();
              } else {
                scanBackFrom(sealed, from);
              }
            },
            failure -> {
              if (giveUp.test(sealed)) {
                // Nobody can say whose records those were, and a gap must never be hidden.
                unread = unread.max(Floor.over(new SharedFloor(segment.keys(), until)));
                start();
              } else {
                done.fail(failure);
              }
            }));
  }

  private Set<Long> boundariesWithin(KeyRange keys) {
    return boundaries.subSet(keys.from(), false, keys.to(), false);
  }

  /** A key's positions rise for life, so nothing older can raise what has been found. */
  private boolean isFoundFor(KeyRange keys) {
    return new KeySet(floor).containsAll(KeySet.of(keys));
  }
}
