package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.ClusterFitness;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import java.time.Duration;
import java.util.List;

/**
 * Removes a disk from the vnode's state once it has been off the roster for over a day. Until then
 * its replica tasks are kept, so that a disk that returns deletes the copies that expired
 * meanwhile.
 */
public final class RemovedDiskCleanup {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final TopicContext context;
  private List<DiskId> absentAtLastCheck = List.of();
  private long lastCheckMillis;

  public RemovedDiskCleanup(TopicContext context) {
    this.context = context;
    this.lastCheckMillis = context.loop().wallMillis();
  }

  public void runRound(ClusterFitness clusterFitness) {
    long now = context.loop().wallMillis();
    if (now - lastCheckMillis < DAY_MILLIS) {
      return;
    }
    lastCheckMillis = now;

    ClusterMap map = context.view().get().map();
    List<DiskId> needed = ReplicationStatus.measure(context.topics(), clusterFitness).lostDisks();
    List<DiskId> absent =
        context
            .topics()
            .disks()
            .filter(disk -> map.broker(disk).isEmpty() && !needed.contains(disk))
            .toList();
    absent.stream()
        .filter(absentAtLastCheck::contains)
        .forEach(
            disk ->
                context.leadership().propose(new TopicCommand.ForgetDisk(disk), Callback.ignore()));
    absentAtLastCheck = absent;
  }
}
