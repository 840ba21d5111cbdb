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
 * Chooses where new segments go. Each is placed afresh, so a broker takes load with no data moved.
 * A writer's followers are the brokers after it on the roster: few partners mean large replication
 * messages, and two failures that rarely share a segment.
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

  /**
   * Places {@code count} segments, with writers that have as few as possible of {@code siblings}.
   */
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

  /**
   * A follower for a segment that lacks one, if there is any as good as a new segment would get.
   */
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

  /** Placing counts the segments that begin. This takes off those that have ended. */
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

  /** When too few are up, a down one is named, and its copy is filled in when it returns. */
  private static List<DiskId> followersOf(DiskId writer, ClusterFitness clusterFitness) {
    return candidatesFor(writer, clusterFitness).limit(REPLICATION_FACTOR - 1).toList();
  }

  /** All the others, the best first, and equals in the roster's order from the writer on. */
  private static Stream<DiskId> candidatesFor(DiskId writer, ClusterFitness clusterFitness) {
    List<DiskId> after = new ArrayList<>(clusterFitness.disks());
    Collections.rotate(after, -after.indexOf(writer));
    after.removeFirst();
    return after.stream().sorted(Comparator.comparing(clusterFitness::forNewWork));
  }
}
