package dev.keel.broker.vnode;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.Optional;

/**
 * Carries out the splits that the cluster map orders for a vnode, for one term of its leader.
 *
 * <p>The {@link VnodeLeader} resigns before the split is proposed, and a new one starts once it is
 * applied. Commands keep their order, so the new one has all that the old one proposed, as after an
 * election. So on both sides, seals, revocations and replica tasks resume as after any failover.
 */
final class VnodeSplitter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final ControlContext context;
  private final VnodeId vnode;
  private final Leadership<VnodeCommand, Done> leadership;
  private final VnodeState state;
  private final Runnable stopServing;
  private final Runnable serveAgain;
  private boolean proposing;
  private boolean resigned;

  VnodeSplitter(
      ControlContext context,
      VnodeId vnode,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      Runnable stopServing,
      Runnable serveAgain) {
    this.context = context;
    this.vnode = vnode;
    this.leadership = leadership;
    this.state = state;
    this.stopServing = stopServing;
    this.serveAgain = serveAgain;
  }

  /** Takes the next step that this broker's map calls for, if any. */
  void advance() {
    if (proposing || resigned) {
      return;
    }
    ClusterMap map = context.view().get().map();
    SplitHandover handover = state.handover();
    Optional<Vnode> ordered =
        map.ring().pendingChildren().stream()
            .filter(child -> vnode.equals(child.parent()) && child.start() <= state.lastHash())
            .findFirst();
    if (ordered.isPresent()) {
      stopServing.run();
      propose(new VnodeCommand.Split(map, ordered.get().id()), serveAgain);
    } else if (handover != null && isComplete(handover, map)) {
      propose(new VnodeCommand.DropHandover(handover.child()), () -> {});
    }
  }

  void resign() {
    resigned = true;
  }

  private static boolean isComplete(SplitHandover handover, ClusterMap map) {
    return map.ring().find(handover.child()).filter(child -> child.parent() == null).isPresent();
  }

  private void propose(VnodeCommand command, Runnable applied) {
    proposing = true;
    leadership.propose(
        command,
        result -> {
          if (resigned) {
            return;
          }
          if (result instanceof Result.Ok) {
            proposing = false;
            applied.run();
            advance();
          } else {
            context.loop().schedule(RETRY_DELAY, () -> propose(command, applied));
          }
        });
  }
}
