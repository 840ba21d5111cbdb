package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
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
        ReplicationStatus.measure(context, census, clusterFitness).lostDisks().keySet();
    List<DiskId> absent =
        namedDisks().filter(disk -> map.broker(disk).isEmpty() && !needed.contains(disk)).toList();
    absent.stream().filter(absentAtLastCheck::contains).forEach(this::forget);
    absentAtLastCheck = absent;
  }

  private Stream<DiskId> namedDisks() {
    TopicStateMachine topics = context.topics();
    return Stream.of(
            census.segmentsByReplicas().keySet().stream().flatMap(List::stream),
            topics.replicaTasks().replicasWithTasks().stream(),
            topics.holders().disks())
        .flatMap(Function.identity())
        .distinct();
  }

  /** One command at a time. After a failure, the next day's check begins again. */
  private void forget(DiskId disk) {
    census
        .scan(census.listsWith(disk))
        .forEachBatch(
            context.loop(),
            (segments, removed) ->
                proposeIfAbsent(
                    disk,
                    new TopicCommand.RemoveReplica(
                        disk, segments.stream().map(SealedSegment::id).toList()),
                    removed),
            Callback.of(
                all -> proposeIfAbsent(disk, new TopicCommand.ForgetDisk(disk), Callback.ignore()),
                failure -> {}));
  }

  private void proposeIfAbsent(DiskId disk, TopicCommand command, Callback<Done> done) {
    if (context.map().broker(disk).isPresent()) {
      done.refuse(ErrorCode.CONFLICT, "The disk is on the roster again.");
    } else {
      context.leadership().propose(command, done);
    }
  }
}
