package dev.keel.broker.topic.placement;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.WriteLoads;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the writer and followers of new segments. Each segment is placed afresh, so a new broker
 * takes load with no data moved. The {@link FollowerSelector} chooses the followers.
 */
public final class SegmentPlacer {
  private static final Duration AVOID_FOR = Duration.ofSeconds(10);

  private final TopicContext context;
  private final Map<DiskId, Long> avoidedUntilNanos = new HashMap<>();

  /** About how many of this vnode's active segments each broker writes. */
  private Map<DiskId, Integer> segmentsByWriter;

  private final Map<SegmentId, DiskId> preferredAfter = new HashMap<>();

  public SegmentPlacer(TopicContext context) {
    this.context = context;
    this.segmentsByWriter = countByWriter(context.topics().ranges());
  }

  /** Names the writer of a segment's successor, until {@link #endPreference}. */
  public void preferAfter(SegmentId segment, DiskId writer) {
    preferredAfter.put(segment, writer);
  }

  public void endPreference(SegmentId segment) {
    preferredAfter.remove(segment);
  }

  /** Makes a broker the last choice of writer for a while. */
  public void avoid(DiskId writer) {
    avoidedUntilNanos.put(writer, context.loop().nanoTime() + AVOID_FOR.toNanos());
  }

  /**
   * Places {@code count} segments. Of the writers that are not avoided, it prefers those with the
   * fewest of {@code siblings}, then those that are not overloaded, and then those that have the
   * fewest of this vnode's segments.
   *
   * @param predecessors the segments that these follow
   */
  public List<Placement> place(
      int count, List<SegmentId> predecessors, Collection<Placement> siblings) {
    ClusterFitness clusterFitness = new ClusterFitness(context);
    List<DiskId> writers = new ArrayList<>(clusterFitness.eligibleWriters());
    FollowerSelector followers = new FollowerSelector(clusterFitness);
    Collections.shuffle(writers, context.loop().random());
    Map<DiskId, Integer> inTopic = new HashMap<>();
    siblings.forEach(placement -> inTopic.merge(placement.writer(), 1, Integer::sum));
    WriteLoads loads = WriteLoads.in(context.view().get());
    Set<DiskId> preferred = new HashSet<>();
    predecessors.stream().map(preferredAfter::get).filter(Objects::nonNull).forEach(preferred::add);
    avoidedUntilNanos.values().removeIf(until -> context.loop().nanoTime() - until >= 0);
    Comparator<DiskId> leastUsed =
        Comparator.<DiskId, Boolean>comparing(avoidedUntilNanos::containsKey)
            .thenComparing(disk -> !preferred.contains(disk))
            .thenComparingInt(disk -> inTopic.getOrDefault(disk, 0))
            .thenComparing(loads::isOverloaded)
            .thenComparingInt(disk -> segmentsByWriter.getOrDefault(disk, 0));

    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      DiskId writer = Collections.min(writers, leastUsed);
      preferred.remove(writer);
      inTopic.merge(writer, 1, Integer::sum);
      segmentsByWriter.merge(writer, 1, Integer::sum);
      List<DiskId> chosen = followers.followersOf(writer);
      List<Tenure> tenures =
          Stream.concat(Stream.of(writer), chosen.stream()).map(context::tenureOf).toList();
      placements.add(new Placement(writer, clusterFitness.bootOf(writer), chosen, tenures));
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

  public static Map<DiskId, Integer> countByWriter(Stream<ActiveRange> ranges) {
    Map<DiskId, Integer> written = new HashMap<>();
    ranges.forEach(range -> written.merge(range.writer(), 1, Integer::sum));
    return written;
  }
}
