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
 * takes load with no data moved. A writer's followers are the brokers after it on the roster: few
 * peers mean large replication messages, and two failures that rarely share a segment.
 */
public final class SegmentPlacer {
  public static final int REPLICATION_FACTOR = 3;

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
    List<DiskId> writers = new ArrayList<>(clusterFitness.best());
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
          new Placement(
              writer, clusterFitness.bootOf(writer), followersOf(writer, clusterFitness)));
    }
    return placements;
  }

  /** A replacement follower for a segment, if one is as fit as a new segment's would be. */
  public Optional<DiskId> replacementFollowerFor(ActiveRange range) {
    ClusterFitness clusterFitness = new ClusterFitness(context);
    BrokerFitness attainable = clusterFitness.atRank(REPLICATION_FACTOR - 1);
    return candidatesFor(range.writer(), clusterFitness)
        .filter(disk -> !range.replicas().contains(disk))
        .findFirst()
        .filter(
            disk ->
                clusterFitness.forNewWork(disk).acceptsAppends()
                    && !clusterFitness.forNewWork(disk).isWorseThan(attainable));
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

  /** When too few brokers are up, a down one is chosen, and its copy is filled when it returns. */
  private static List<DiskId> followersOf(DiskId writer, ClusterFitness clusterFitness) {
    return candidatesFor(writer, clusterFitness).limit(REPLICATION_FACTOR - 1).toList();
  }

  /** All other brokers, the fittest first, with ties in the roster's order from the writer on. */
  private static Stream<DiskId> candidatesFor(DiskId writer, ClusterFitness clusterFitness) {
    List<DiskId> after = new ArrayList<>(clusterFitness.disks());
    Collections.rotate(after, -after.indexOf(writer));
    after.removeFirst();
    return after.stream().sorted(Comparator.comparing(clusterFitness::forNewWork));
  }
}
