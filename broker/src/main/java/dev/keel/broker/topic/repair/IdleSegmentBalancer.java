package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.TopicRequest.MoveWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Evens out the writers of a vnode's idle segments, which no writer's load shows, so that they do
 * not pile up on the oldest brokers. It moves one a round, and only across a wide gap, so that
 * normal variation moves nothing.
 */
public final class IdleSegmentBalancer {
  private static final int STABLE_ROUNDS_BEFORE_BALANCING = 30;

  private final TopicContext context;
  private final Predicate<SegmentId> isOpen;
  private final Consumer<MoveWriter> mover;
  private List<DiskId> lastWriters = List.of();
  private int stableRounds;

  /** {@code isOpen} says whether a client has asked this leader for a segment. */
  public IdleSegmentBalancer(
      TopicContext context, Predicate<SegmentId> isOpen, Consumer<MoveWriter> mover) {
    this.context = context;
    this.isOpen = isOpen;
    this.mover = mover;
  }

  public void runRound(ClusterFitness clusterFitness) {
    List<DiskId> writers = clusterFitness.best();
    stableRounds = writers.equals(lastWriters) ? stableRounds + 1 : 0;
    lastWriters = writers;
    if (stableRounds >= STABLE_ROUNDS_BEFORE_BALANCING) {
      balance(new ArrayList<>(writers));
    }
  }

  private void balance(List<DiskId> writers) {
    Map<DiskId, Integer> counts =
        SegmentPlacer.countByWriter(context.topics().ranges().filter(this::isIdle));
    ToIntFunction<DiskId> count = disk -> counts.getOrDefault(disk, 0);
    // Every vnode would otherwise choose the same one among equals.
    Collections.rotate(writers, context.loop().random().nextInt(writers.size()));
    DiskId most = Collections.max(writers, Comparator.comparingInt(count));
    DiskId fewest = Collections.min(writers, Comparator.comparingInt(count));
    if (count.applyAsInt(most) > count.applyAsInt(fewest) * 3 / 2 + 1) {
      context.topics().all().stream()
          .filter(topic -> writesMore(topic, most, fewest))
          .flatMap(
              topic ->
                  topic.ranges().stream()
                      .filter(range -> range.writer().equals(most) && isIdle(range))
                      .map(range -> new MoveWriter(topic.name(), range.id(), fewest)))
          .findFirst()
          .ifPresent(mover);
    }
  }

  private boolean isIdle(ActiveRange range) {
    return range.sealing() == null && !isOpen.test(range.id());
  }

  /** Keeps a topic's own ranges apart. */
  private static boolean writesMore(Topic topic, DiskId one, DiskId other) {
    Map<DiskId, Integer> written = SegmentPlacer.countByWriter(topic.ranges().stream());
    return written.getOrDefault(one, 0) > written.getOrDefault(other, 0);
  }
}
