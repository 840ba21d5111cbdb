package dev.keel.broker.root;

import dev.keel.broker.cluster.FoundingMap;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Lineup;
import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the root's leader asks of the groups' leaders, and what they have answered. */
final class Inquiries {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private record Ending(long moveEpoch, Move.Stage stage) {}

  /** The lost disks that no segment needed, by the map of one epoch. */
  private record Unneeded(long epoch, List<DiskId> disks) {}

  private final Router router;
  private final Set<VnodeId> ordering = new HashSet<>();
  private final Map<VnodeId, Ending> endings = new HashMap<>();
  private Unneeded unneeded = new Unneeded(0, List.of());
  private boolean inspecting;

  Inquiries(Router router) {
    this.router = router;
  }

  /** Tells each group that has a move to make of it, and hears how far it has come. */
  void orderMoves(ClusterMap map) {
    map.lineups()
        .forEach(
            (group, lineup) -> {
              Move move = lineup.move();
              if (move != null && ordering.add(group)) {
                order(group, move);
              }
            });
  }

  /** Asks every vnode about the lost brokers that no longer have a replica of any. */
  void askAboutTheLost(ClusterMap map) {
    Collection<Lineup> lineups = map.lineups().values();
    List<DiskId> idle =
        map.lost().stream()
            .filter(disk -> lineups.stream().allMatch(lineup -> lineup.tenureOf(disk).isEmpty()))
            .toList();
    if (idle.isEmpty() || inspecting) {
      return;
    }
    inspecting = true;
    Gather.<Vnode, VnodeStatus>all(
        map.ring().vnodes(),
        (vnode, done) -> router.call(new VnodeRequest.Inspect(vnode.id()), PATIENCE, done),
        result -> {
          inspecting = false;
          if (result instanceof Result.Ok<List<VnodeStatus>>(var vnodes)) {
            unneeded =
                new Unneeded(
                    map.epoch(),
                    idle.stream().filter(disk -> noneMisses(disk, map, vnodes)).toList());
          }
        });
  }

  /** The map without the moves that have ended, and without the lost whom nothing needs. */
  ClusterMap applyTo(ClusterMap map) {
    Map<VnodeId, Lineup> ended = new HashMap<>();
    map.lineups()
        .forEach(
            (group, lineup) -> {
              Ending ending = endings.get(group);
              if (ending != null && ending.moveEpoch() == lineup.epoch()) {
                ended.put(
                    group, ending.stage() == Move.Stage.MADE ? lineup.moved() : lineup.unmoved());
              }
            });
    List<DiskId> dropped = unneeded.epoch() == map.epoch() ? droppedFrom(map) : List.of();
    return map.withLineups(ended)
        .withRoster(
            map.roster().stream().filter(broker -> !dropped.contains(broker.disk())).toList());
  }

  /** Enough must stay for a new segment to name all its replicas, even if some are lost. */
  private List<DiskId> droppedFrom(ClusterMap map) {
    return unneeded.disks().stream()
        .filter(map.lost()::contains)
        .limit(map.roster().size() - FoundingMap.REPLICAS)
        .toList();
  }

  private void order(VnodeId group, Move move) {
    router.call(
        group,
        new Request.Order(group, move),
        PATIENCE,
        result -> {
          ordering.remove(group);
          if (result instanceof Result.Ok<Move.Report>(var report)
              && report.stage() != Move.Stage.UNDER_WAY) {
            endings.put(group, new Ending(move.epoch(), report.stage()));
          }
        });
  }

  private static boolean noneMisses(DiskId disk, ClusterMap map, List<VnodeStatus> vnodes) {
    return vnodes.stream()
        .allMatch(vnode -> vnode.epoch() == map.epoch() && !vnode.missed().contains(disk));
  }
}
