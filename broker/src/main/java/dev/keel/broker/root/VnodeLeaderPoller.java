package dev.keel.broker.root;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends the controller's replica moves to the groups' leaders, and polls them for finished moves
 * and for lost or removed brokers that no segment still needs.
 */
final class VnodeLeaderPoller {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private record MoveOutcome(long moveEpoch, ReplicaMove.Stage stage) {}

  /** The lost disks that no segment needed, by the map of one epoch. */
  private record Unneeded(long epoch, List<DiskId> disks) {}

  private final VnodeRouter router;
  private final Set<VnodeId> movesInFlight = new HashSet<>();
  private final Map<VnodeId, MoveOutcome> outcomes = new HashMap<>();

  /** For each group, the newcomers that its leader could not reach since its last move was made. */
  private final Map<VnodeId, Set<DiskId>> outOfReach = new HashMap<>();

  private Unneeded unneeded = new Unneeded(0, List.of());
  private boolean inspecting;

  /** The lost disks without which every vnode has reported that no range is offline. */
  private final Set<DiskId> dispensable = new HashSet<>();

  private boolean askedIfDispensable;

  VnodeLeaderPoller(VnodeRouter router) {
    this.router = router;
  }

  /** Sends each pending move to its group's leader, and records the moves that have ended. */
  void requestMoves(ClusterMap map) {
    map.replicaSets()
        .forEach(
            (group, replicaSet) -> {
              ReplicaMove move = replicaSet.move();
              if (move != null && movesInFlight.add(group)) {
                requestMove(group, move);
              }
            });
  }

  /**
   * Asks every vnode whether it still needs the lost or removed brokers that no longer hold a Raft
   * replica.
   */
  void pollLostBrokers(ClusterMap map) {
    Set<DiskId> kept = new HashSet<>(map.awaited());
    map.replicaSets().values().forEach(set -> set.hosts().forEach(host -> kept.add(host.disk())));
    List<DiskId> idle =
        map.roster().stream()
            .map(Broker::disk)
            .filter(disk -> mayBeDropped(disk, map) && !kept.contains(disk))
            .toList();

    if ((idle.isEmpty() && !askedIfDispensable) || inspecting) {
      return;
    }
    inspecting = true;
    askedIfDispensable = false;
    Gather.<Vnode, VnodeStatus>all(
        map.ring().vnodes(),
        (vnode, done) -> router.call(new VnodeRequest.Inspect(vnode.id()), REQUEST_TIMEOUT, done),
        result -> {
          inspecting = false;
          if (result instanceof Result.Ok<List<VnodeStatus>>(var vnodes)) {
            dispensable.clear();
            if (vnodes.stream()
                .allMatch(
                    vnode -> vnode.epoch() >= map.epoch() && vnode.offlineTopics().isEmpty())) {
              dispensable.addAll(map.lost());
            }
            unneeded =
                new Unneeded(
                    map.epoch(),
                    idle.stream().filter(disk -> noVnodeNeeds(disk, map, vnodes)).toList());
          }
        });
  }

  boolean isOutOfReach(VnodeId group, DiskId disk) {
    return outOfReach.getOrDefault(group, Set.of()).contains(disk);
  }

  /** Whether a disk is lost, and no range is offline for that. If unsure, the next poll asks. */
  boolean isDispensable(DiskId disk, ClusterMap map) {

    askedIfDispensable |= map.isLost(disk) && !dispensable.contains(disk);
    return dispensable.contains(disk);
  }

  /** The map without the moves that have ended, and without the lost brokers that nothing needs. */
  ClusterMap applyTo(ClusterMap map) {
    dispensable.removeIf(disk -> !map.isLost(disk));
    Map<VnodeId, ReplicaSet> ended = new HashMap<>();
    map.replicaSets()
        .forEach(
            (group, replicaSet) -> {
              MoveOutcome outcome = outcomes.get(group);
              if (outcome != null && outcome.moveEpoch() == replicaSet.epoch()) {
                ended.put(
                    group,
                    outcome.stage() == ReplicaMove.Stage.MADE
                        ? replicaSet.moved()
                        : replicaSet.unmoved());
              }
            });
    List<DiskId> dropped = unneeded.epoch() == map.epoch() ? droppedFrom(map) : List.of();
    return map.withReplicaSets(ended)
        .withRoster(
            map.roster().stream().filter(broker -> !dropped.contains(broker.disk())).toList());
  }

  /** Enough must stay for a new segment to name all its replicas, even if some are lost. */
  private List<DiskId> droppedFrom(ClusterMap map) {
    return unneeded.disks().stream()
        .filter(disk -> mayBeDropped(disk, map))
        .limit(map.roster().size() - ZoneRule.REPLICAS)
        .toList();
  }

  private static boolean mayBeDropped(DiskId disk, ClusterMap map) {
    return map.isLost(disk) || map.departures().get(disk) == Departure.REMOVE;
  }

  private void requestMove(VnodeId group, ReplicaMove move) {
    router.call(
        group,
        new Request.MoveReplica(group, move),
        REQUEST_TIMEOUT,
        result -> {
          movesInFlight.remove(group);
          if (result instanceof Result.Ok<ReplicaMove.Report>(var report)) {
            note(group, move, report);
          }
        });
  }

  private void note(VnodeId group, ReplicaMove move, ReplicaMove.Report report) {
    if (report.stage() != ReplicaMove.Stage.UNDER_WAY) {
      outcomes.put(group, new MoveOutcome(move.epoch(), report.stage()));
    }
    if (report.stage() == ReplicaMove.Stage.MADE) {
      outOfReach.remove(group);
    }
    report
        .outOfReach()
        .forEach(disk -> outOfReach.computeIfAbsent(group, absent -> new HashSet<>()).add(disk));
  }

  private static boolean noVnodeNeeds(DiskId disk, ClusterMap map, List<VnodeStatus> vnodes) {
    return vnodes.stream()
        .allMatch(
            vnode ->
                vnode.epoch() == map.epoch()
                    && !vnode.missingDisks().contains(disk)
                    && !vnode.segmentsToDrain().containsKey(disk));
  }
}
