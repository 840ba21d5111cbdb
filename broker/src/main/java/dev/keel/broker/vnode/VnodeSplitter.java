package dev.keel.broker.vnode;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.Admission;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Carries out the splits that the cluster map orders for a vnode, for one term of its leader.
 *
 * <p>The {@link VnodeLeader} resigns before the split is proposed, and a new one starts once it is
 * applied. Commands keep their order, so the new one has all that the old one proposed, as after an
 * election. So on both sides, seals, revocations and replica tasks resume as after any failover.
 */
final class VnodeSplitter {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  private final ControlContext context;
  private final VnodeId vnode;
  private final Leadership<VnodeCommand, Done> leadership;
  private final VnodeState state;
  private final Supplier<List<Admission>> admissions;
  private final Runnable stopServing;
  private final Runnable serveAgain;
  private boolean busy;
  private boolean resigned;

  VnodeSplitter(
      ControlContext context,
      VnodeId vnode,
      Leadership<VnodeCommand, Done> leadership,
      VnodeState state,
      Supplier<List<Admission>> admissions,
      Runnable stopServing,
      Runnable serveAgain) {
    this.context = context;
    this.vnode = vnode;
    this.leadership = leadership;
    this.state = state;
    this.admissions = admissions;
    this.stopServing = stopServing;
    this.serveAgain = serveAgain;
  }

  /** Takes the next step that this broker's map calls for, if any. */
  void advance() {
    if (busy || resigned) {
      return;
    }
    ClusterMap map = context.view().get().map();
    SplitHandover handover = state.handover();

    // Even a child whose split is complete: its entry may have gone with a disk that was given up.
    Optional<Vnode> ordered =
        map.ring()
            .find(vnode)
            .flatMap(map.ring()::after)
            .filter(next -> next.replicaSet().seeded() && next.start() <= state.lastHash());
    if (ordered.isPresent()) {
      stopServing.run();
      // A child that has already served may have made writes that these tenures lack.
      List<Admission> inherited = ordered.get().parent() == null ? List.of() : admissions.get();
      propose(new VnodeCommand.Split(map, ordered.get().id(), inherited), serveAgain);
    } else if (handover != null && handover.isCompleteIn(map)) {
      dropOnceTaken(handover);
    }
  }

  /** A split that is made a second time is complete in the map before anyone has its handover. */
  private void dropOnceTaken(SplitHandover handover) {
    LeaderHint leader = context.router().lastKnown(handover.child());
    if (!handover.isRepeated() || (leader != null && leader.term().isAfter(handover.term()))) {
      propose(new VnodeCommand.DropHandover(handover.child()), () -> {});
    } else {
      lookAgainLater();
    }
  }

  private void lookAgainLater() {
    busy = true;
    context
        .loop()
        .schedule(
            POLL_PERIOD,
            () -> {
              busy = false;
              advance();
            });
  }

  void resign() {
    resigned = true;
  }

  private void propose(VnodeCommand command, Runnable applied) {
    busy = true;
    leadership.propose(
        command,
        result -> {
          if (resigned) {
            return;
          }
          if (result instanceof Result.Ok) {
            busy = false;
            applied.run();
            advance();
          } else {
            context.loop().schedule(RETRY_DELAY, () -> propose(command, applied));
          }
        });
  }
}
