package dev.keel.broker.vnode;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.runtime.KeyedWaiters;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader of each Raft group, as this broker's own replicas know it. During an election it
 * delays look-ups briefly, which keeps clients from bouncing between brokers.
 */
final class LocalLeaderTable {

  private final Map<VnodeId, LeaderHint> known = new HashMap<>();
  private final VnodeEventLog events;
  private final BooleanSupplier inMinority;
  private final KeyedWaiters<VnodeId> waiters;

  LocalLeaderTable(Loop loop, VnodeEventLog events, BooleanSupplier inMinority) {
    this.inMinority = inMinority;
    this.events = events;
    this.waiters = new KeyedWaiters<>(loop, Failure.notLeader(null));
  }

  @Nullable LeaderHint of(VnodeId vnode) {
    return known.get(vnode);
  }

  List<VnodeId> ledBy(DiskId broker) {
    return known.values().stream()
        .filter(hint -> hint != null && hint.leader().equals(broker))
        .map(LeaderHint::vnode)
        .toList();
  }

  void set(VnodeId vnode, @Nullable LeaderHint leader) {
    known.put(vnode, leader);
    if (leader != null) {
      events.leaderIs(leader);
      wake(vnode);
    }
  }

  void wake(VnodeId vnode) {
    waiters.wake(vnode);
  }

  /** Runs {@code then} when a leader is learned or starts serving, or after a short timeout. */
  void awaitLeader(VnodeId vnode, Runnable then) {
    waiters.await(vnode, RequestWaits.LEADER, result -> then.run());
  }

  void find(FindLeader request, Callback<LeaderHint> done) {
    find(request, RequestWaits.MAX_MINORITY_WAITS, done);
  }

  /**
   * A leader that keeps its term in a minority would refuse every call that waits for this answer,
   * and each would ask again at once. So the answer waits longer, or until the minority ends.
   */
  private void find(FindLeader request, int waitsLeft, Callback<LeaderHint> done) {
    LeaderHint now = of(request.vnode());
    if (now != null && now.term().isAfter(request.suspectedTerm())) {
      done.ok(now);
      return;
    }
    awaitLeader(
        request.vnode(),
        () -> {
          LeaderHint later = of(request.vnode());
          if (later == null) {
            done.fail(Failure.notLeader(null));
          } else if (waitsLeft > 1 && inMinority.getAsBoolean()) {
            find(request, waitsLeft - 1, done);
          } else {
            done.ok(later);
          }
        });
  }

  /** Wraps {@code listener} so as to record each change of leader in this table. */
  <C, R> RoleListener<C, R> watching(VnodeId vnode, RoleListener<C, R> listener) {
    return new RoleListener<>() {
      @Override
      public void lead(Leadership<C, R> leadership) {
        listener.lead(leadership);
        wake(vnode);
      }

      @Override
      public void resign() {
        listener.resign();
      }

      @Override
      public void leaderIs(@Nullable LeaderHint leader) {
        listener.leaderIs(leader);
        set(vnode, leader);
      }
    };
  }
}
