package dev.keel.broker.topic.placement;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the writer and followers of new segments. Each segment is placed afresh, so a new broker
 * takes load with no data moved. The {@link FollowerSelector} chooses the followers.
 */
public final class SegmentPlacer {

  private final TopicContext context;

  /** About how many of this vnode's active segments each broker writes. */
  private Map<DiskId, Integer> segmentsByWriter;

  public SegmentPlacer(TopicContext context) {
    this.context = context;
    this.segmentsByWriter = countByWriter(context.topics().ranges());
  }

  /** Places {@code count} segments, preferring writers that have the fewest of {@code siblings}. */
  public List<Placement> place(int count, Collection<Placement> siblings) {
    ClusterFitness clusterFitness = new ClusterFitness(context);
    List<DiskId> writers = new ArrayList<>(clusterFitness.eligibleWriters());
    FollowerSelector followers = new FollowerSelector(clusterFitness);
    Collections.shuffle(writers, context.loop().random());
    Map<DiskId, Integer> inTopic = new HashMap<>();
    siblings.forEach(placement -> inTopic.merge(placement.writer(), 1, Integer::sum));
    Comparator<DiskId> leastUsed =
        Comparator.<DiskId, Integer>comparing(disk -> inTopic.getOrDefault(disk, 0))
            .thenComparingInt(this::writtenBy);

    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      DiskId writer = Collections.min(writers, leastUsed);
      inTopic.merge(writer, 1, Integer::sum);
      segmentsByWriter.merge(writer, 1, Integer::sum);
      placements.add(
          new Placement(writer, clusterFitness.bootOf(writer), followers.followersOf(writer)));
    }
    return placements;
  }

  /** A replacement for a dropped follower, if one is as fit as a new segment's would be. */
  public Optional<DiskId> replacementFollowerFor(ActiveRange range, DiskId dropped) {
    return new FollowerSelector(new ClusterFitness(context))
        .replacementFor(range.placement(), dropped, range.replicas());
  }

  /** Recounts each broker's active segments, since {@link #place} only ever adds to the counts. */
  public void recount() {
    segmentsByWriter = countByWriter(context.topics().ranges());
  }

  public int writtenBy(DiskId disk) {
    return segmentsByWriter.getOrDefault(disk, 0);
  }

  public static Map<DiskId, Integer> countByWriter(Stream<ActiveRange> ranges) {
    Map<DiskId, Integer> written = new HashMap<>();
    ranges.forEach(range -> written.merge(range.writer(), 1, Integer::sum));
    return written;
  }
}
