package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.liveness.gossip.MemberList;
import dev.keel.broker.liveness.gossip.TimedCalls;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stops a broker that a restore has left out, and that the {@link StartupRollbackCheck} has not
 * caught: it was never stopped, none of the copies is on its roster, or it is empty and took its
 * map from such a broker.
 *
 * <p>While it has no working cluster of its own, it asks a stranger for its root. A root that has a
 * majority, and has never had a disk of this broker's roster, is of another history. So is one from
 * before a recovery of this broker's root, if a disk of the roster seems restored.
 */
final class RestoredRootCheck {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final RollbackWitness witness;
  private final TimedCalls calls;
  private final Consumer<Failure> onMustStop;

  RestoredRootCheck(
      Loop loop,
      MemberList members,
      ClusterMapStore mapStore,
      RollbackWitness witness,
      TimedCalls calls,
      Consumer<Failure> onMustStop) {
    this.loop = loop;
    this.members = members;
    this.mapStore = mapStore;
    this.witness = witness;
    this.calls = calls;
    this.onMustStop = onMustStop;
  }

  void start() {
    loop.everyAligned(PERIOD, this::askAStranger);
  }

  private void askAStranger() {
    ClusterMap held = mapStore.current();
    if (held == null) {
      return;
    }
    boolean isMember = held.uses(members.self().disk());
    if (isMember && hasWorkingCluster(held)) {
      return;
    }
    List<DiskId> strangers =
        members.up().stream()
            .filter(disk -> !isMember || !held.uses(disk) || seemsRestored(disk))
            .toList();
    if (!strangers.isEmpty()) {
      ask(
          strangers.get(loop.random().nextInt(strangers.size())),
          new ClusterRequest.View(),
          view -> askItsRoot(view, held));
    }
  }

  private boolean hasWorkingCluster(ClusterMap held) {
    List<DiskId> root = held.root().disks();
    return witness.areMostWith(held, disk -> members.isUp(disk) && !seemsRestored(disk))
        && 2 * root.stream().filter(this::seemsRestored).count() < root.size();
  }

  /** A copy has no disk checked by a broker that is not on its roster. Only its epoch shows. */
  private boolean seemsRestored(DiskId disk) {
    return witness.isBehind(disk) || mapStore.peerEpochs().keepsAnotherMap(disk);
  }

  /** The stranger alone proves nothing, since it may just have been away. */
  private void askItsRoot(ClusterView view, ClusterMap held) {
    if (leavesOut(view.map(), held)) {
      view.leaders().stream()
          .filter(hint -> hint.vnode().equals(VnodeId.ROOT))
          .forEach(
              root ->
                  ask(
                      root.leader(),
                      new ClusterRequest.ReadMap(),
                      map -> stopIfLeftOut(map, held)));
    }
  }

  private void stopIfLeftOut(ClusterMap latest, ClusterMap held) {
    if (leavesOut(latest, held)) {
      onMustStop.accept(StartupRollbackCheck.LEFT_OUT);
    }
  }

  private boolean leavesOut(ClusterMap other, ClusterMap held) {
    return other.lineage().origin().equals(held.lineage().origin())
        && !other.uses(members.self().disk())
        && (other.lacksAJoinOf(held) || isRestoredToBeforeARecovery(other, held));
  }

  /** Lost volumes that start again have such a root too, but leave this roster's disks alone. */
  private boolean isRestoredToBeforeARecovery(ClusterMap other, ClusterMap held) {
    return Era.of(held.epoch()).isAfter(Era.of(other.epoch()))
        && held.roster().stream().anyMatch(broker -> seemsRestored(broker.disk()));
  }

  private <R> void ask(DiskId disk, ClusterRequest<R> request, Consumer<R> then) {
    var member = members.of(disk);
    if (member != null) {
      calls.call(member.address(), request, PATIENCE, Callback.of(then, failure -> {}));
    }
  }
}
