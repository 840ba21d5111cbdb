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
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request.FindLeader;
import dev.keel.runtime.KeyedWaiters;
import dev.keel.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The leader of each Raft group, as this broker's own replicas know it. During an election it
 * delays look-ups briefly, which keeps clients from bouncing between brokers.
 */
final class LocalLeaderTable {

  private final Map<VnodeId, LeaderHint> known = new HashMap<>();
  private final VnodeEventLog events;
  private final KeyedWaiters<VnodeId> waiters;

  LocalLeaderTable(Loop loop, VnodeEventLog events) {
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
    LeaderHint now = of(request.vnode());
    if (now != null && now.term().isAfter(request.suspectedTerm())) {
      done.ok(now);
      return;
    }
    awaitLeader(
        request.vnode(),
        () -> {
          LeaderHint later = of(request.vnode());
          done.complete(later != null ? Result.ok(later) : Result.failed(Failure.notLeader(null)));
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
