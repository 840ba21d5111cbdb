package dev.keel.broker.topic.repair;

import static java.util.stream.Collectors.toSet;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Removes a disk from the vnode's state once it has been off the roster for over a day. Until then
 * its replica tasks are kept, so that a disk that returns deletes the copies that expired
 * meanwhile. Its possible tails stay, since it may return at any time.
 */
public final class RemovedDiskCleanup {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final TopicContext context;
  private final ReplicaCensus census;
  private List<DiskId> absentAtLastCheck = List.of();
  private long lastCheckMillis;

  public RemovedDiskCleanup(TopicContext context, ReplicaCensus census) {
    this.context = context;
    this.census = census;
    this.lastCheckMillis = context.loop().wallMillis();
  }

  /** The census must be current. */
  public void runRound(ClusterFitness clusterFitness) {
    long now = context.loop().wallMillis();
    if (now - lastCheckMillis < DAY_MILLIS) {
      return;
    }
    lastCheckMillis = now;

    ClusterMap map = context.view().get().map();
    Set<DiskId> needed =
        ReplicationStatus.measure(context.topics(), census, clusterFitness).lostDisks().keySet();
    List<DiskId> absent =
        namedDisks().filter(disk -> map.broker(disk).isEmpty() && !needed.contains(disk)).toList();
    absent.stream().filter(absentAtLastCheck::contains).forEach(this::forget);
    absentAtLastCheck = absent;
  }

  private Stream<DiskId> namedDisks() {
    TopicStateMachine topics = context.topics();
    return Stream.of(
            census.segmentsByReplicas().keySet().stream().flatMap(List::stream),
            topics.replicaTasks().replicasWithTasks().stream())
        .flatMap(Function.identity())
        .distinct();
  }

  private void forget(DiskId disk) {
    Set<List<DiskId>> naming =
        census.segmentsByReplicas().keySet().stream()
            .filter(replicas -> replicas.contains(disk))
            .collect(toSet());
    removeNext(disk, census.scan(naming), List.of());
  }

  /** One command at a time. After a failure, the next day's check begins again. */
  private void removeNext(DiskId disk, SealedSegmentScan scan, List<SegmentId> found) {
    if (context.map().broker(disk).isPresent()) {
      return;
    }
    if (!found.isEmpty()) {
      int count = Math.min(found.size(), TopicCommand.MAX_SEGMENTS);
      context
          .leadership()
          .propose(
              new TopicCommand.RemoveReplica(disk, found.subList(0, count)),
              Callback.of(
                  removed -> removeNext(disk, scan, found.subList(count, found.size())),
                  failure -> {}));
    } else if (scan.isFinished()) {
      context.leadership().propose(new TopicCommand.ForgetDisk(disk), Callback.ignore());
    } else {
      context
          .loop()
          .schedule(
              ReplicaCensus.BETWEEN_TURNS,
              () -> removeNext(disk, scan, scan.next().stream().map(SealedSegment::id).toList()));
    }
  }
}
