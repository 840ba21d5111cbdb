package dev.keel.broker.group;

import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.liveness.QuorumCheck;
import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Removes the members whose session has timed out, or that have not released revoked keys in time.
 */
final class MemberExpirer {
  private final SessionTimeouts sessionTimeouts;
  private final PermitRevocations revocations;
  private final RebalanceBatcher rebalances;
  private final QuorumCheck quorumCheck;
  private final VnodeEventLog events;
  private final Set<MemberRef> expiring = new HashSet<>();

  MemberExpirer(
      SessionTimeouts sessionTimeouts,
      PermitRevocations revocations,
      RebalanceBatcher rebalances,
      QuorumCheck quorumCheck,
      VnodeEventLog events) {
    this.quorumCheck = quorumCheck;
    this.events = events;
    this.sessionTimeouts = sessionTimeouts;
    this.revocations = revocations;
    this.rebalances = rebalances;
  }

  /** An expiry makes an assignment, which a minority must not. A later tick tries again. */
  void tick() {
    sessionTimeouts.tick(revocations::isInProgress);
    if (!expiring.containsAll(sessionTimeouts.overdue())) {
      quorumCheck.pass(Callback.ignore(), this::expireOverdue);
    }
  }

  /** They share a generation, and wait for no other change. */
  private void expireOverdue() {
    List<MemberRef> overdue = sessionTimeouts.overdue().stream().filter(expiring::add).toList();
    for (MemberRef memberRef : overdue) {
      boolean releaseOverdue = sessionTimeouts.isReleaseOverdue(memberRef);
      rebalances.add(
          memberRef.group(),
          new GroupChange.Remove(memberRef.member()),
          result -> {
            expiring.remove(memberRef);
            if (result instanceof Result.Ok) {
              events.memberExpired(memberRef, releaseOverdue);
            }
          });
    }
    overdue.forEach(memberRef -> rebalances.propose(memberRef.group()));
  }
}
