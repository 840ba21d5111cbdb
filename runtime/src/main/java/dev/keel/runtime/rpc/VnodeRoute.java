package dev.keel.runtime.rpc;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cached leader of one vnode. While the leader is unknown, calls wait here and a single look-up
 * asks the replicas in turn, however many topics and groups the vnode has. Its reply also updates
 * the other routes that had the same leader.
 */
final class VnodeRoute {
  /** A call that waits for the leader to be known. */
  interface LeaderWaiter {
    void sendTo(LeaderHint leader);

    /** The brokers will not say who leads, since they do not accept the client's access token. */
    default void refuse(Failure failure) {}
  }

  private final VnodeId vnode;
  private final ConnectionPool connections;
  private final RetryBudget retries;
  private final VnodeRouter router;
  private final Set<LeaderWaiter> waiting = new LinkedHashSet<>();
  private List<DiskId> replicas = List.of();
  private @Nullable LeaderHint hint;

  /**
   * A broker that still reached the leader, when there was no connection to the leader from here.
   */
  private @Nullable DiskId relay;

  /** A leader of a lower term is among the replicas that a recovery has given up. */
  private Term lowestTerm = Term.NONE;

  private boolean trusted;
  private boolean searching;
  private int lastAsked;

  VnodeRoute(VnodeId vnode, ConnectionPool connections, RetryBudget retries, VnodeRouter router) {
    this.router = router;
    this.vnode = vnode;
    this.connections = connections;
    this.retries = retries;
  }

  void setReplicas(List<DiskId> current) {
    replicas = current;
  }

  void setLowestTerm(Term term) {
    lowestTerm = term;
    trusted &= hint != null && !term.isAfter(hint.term());
  }

  @Nullable LeaderHint lastKnown() {
    return hint;
  }

  @Nullable LeaderHint leader() {
    return trusted && hint != null && (relay != null || !connections.isDown(hint.leader()))
        ? hint
        : null;
  }

  /** Sends {@code call} to the leader, as soon as one is known. */
  void dispatch(LeaderWaiter call) {
    LeaderHint leader = leader();
    if (leader != null) {
      call.sendTo(leader);
      return;
    }
    waiting.add(call);
    if (!searching) {
      searching = true;
      lastAsked = hint == null ? lastAsked : replicas.indexOf(hint.leader());
      search(0);
    }
  }

  /** Makes one attempt: directly if it can, so that a relay is used only while it is needed. */
  <R> void send(DiskId leader, Request<R> request, Callback<R> done) {
    if (relay == null || !connections.isDown(leader)) {
      connections.call(leader, request, done);
      return;
    }
    connections.call(
        relay,
        new Request.Relay<>(leader, request),
        result -> {
          if (result instanceof Result.Failed<R>(var failure) && failure.isTransient()) {
            relay = null;
          }
          done.complete(result);
        });
  }

  void abandon(LeaderWaiter call) {
    waiting.remove(call);
  }

  /** Takes a hint, if it is newer than what is known. */
  void learn(LeaderHint newHint) {
    if (hint == null || newHint.term().isAfter(hint.term())) {
      trust(newHint, null);
    }
  }

  void forgetLeader() {
    lowestTerm = Term.NONE;
    hint = null;
    trusted = false;
  }

  /** Notes that {@code used} turned out not to lead. */
  void invalidate(LeaderHint used) {
    if (used.equals(hint)) {
      trusted = false;
    }
  }

  /**
   * Sends the waiting calls, if there is a leader to send it to. A look-up may be stuck at a dead
   * replica.
   */
  void sendWaiting() {
    LeaderHint leader = waiting.isEmpty() ? null : leader();
    if (leader != null) {
      List<LeaderWaiter> released = List.copyOf(waiting);
      waiting.clear();
      released.forEach(call -> call.sendTo(leader));
    }
  }

  private void trust(LeaderHint newHint, @Nullable DiskId through) {
    if (lowestTerm.isAfter(newHint.term())) {
      return;
    }
    if (hint != null && newHint.term().isAfter(hint.term())) {
      router.reportNewTerm();
    }
    hint = newHint;
    relay = through;
    trusted = true;
    sendWaiting();
  }

  private void search(int failures) {
    if (waiting.isEmpty() || replicas.isEmpty()) {
      searching = false;
      return;
    }
    if (failures >= replicas.size()) {
      router.reportLost();
    }
    // The replicas that know the leader may all be cut off from here, though it is alive.
    if (failures >= replicas.size() && failures % 2 == 1 && hint != null) {
      DiskId forwarder = router.forwarderTo(hint.leader());
      if (forwarder != null) {
        var find = new Request.FindLeader(vnode, Term.NONE, List.of());
        ask(forwarder, new Request.Relay<>(hint.leader(), find), failures);
        return;
      }
    }
    Term suspectedTerm = hint == null ? Term.NONE : hint.term();
    List<VnodeId> sameLeader = hint == null ? List.of() : router.vnodesWithSameLeader(hint);
    ask(nextReplica(), new Request.FindLeader(vnode, suspectedTerm, sameLeader), failures);
  }

  private void ask(DiskId asked, Request<Request.FindLeader.Found> question, int failures) {
    connections.call(
        asked,
        question,
        result -> {
          if (result instanceof Result.Ok<Request.FindLeader.Found>(var found)) {
            onLeaderFound(found.leader(), asked);
            found.others().forEach(router::learn);
          } else if (result instanceof Result.Failed<?>(var failure)
              && failure.code() == ErrorCode.UNAUTHENTICATED) {
            List<LeaderWaiter> refused = List.copyOf(waiting);
            waiting.clear();
            refused.forEach(call -> call.refuse(failure));
          }
          if (waiting.isEmpty()) {
            searching = false;
          } else {
            retries.after(failures + 1, () -> search(failures + 1));
          }
        });
  }

  private void onLeaderFound(LeaderHint found, DiskId asked) {
    if (hint == null || !hint.term().isAfter(found.term())) {
      boolean cutOff = connections.isDown(found.leader());
      trust(found, cutOff && connections.mayRelayThrough(asked) ? asked : null);
    }
  }

  private DiskId nextReplica() {
    for (int tried = 0; tried < replicas.size(); tried++) {
      lastAsked = (lastAsked + 1) % replicas.size();
      if (!connections.isDown(replicas.get(lastAsked))) {
        break;
      }
    }
    return replicas.get(lastAsked);
  }
}
