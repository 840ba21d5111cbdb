package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftTimings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Checks that all of a group's voters are alive, admitted and caught up. Each must answer a
 * ReadIndex round that began after the check did, so one that has just died is never counted.
 */
final class VoterLivenessCheck {
  private record PendingCheck(
      long afterRound, long index, long untilMillis, Callback<Boolean> done) {}

  private final RaftNode node;
  private final PauseExcludingClock clock;
  private final FollowerProgressTracker followers;
  private final Queue<PendingCheck> checks = new ArrayDeque<>();

  VoterLivenessCheck(RaftNode node, PauseExcludingClock clock, FollowerProgressTracker followers) {
    this.node = node;
    this.clock = clock;
    this.followers = followers;
  }

  /**
   * Begins a check. The returned callback must be given the result of a ReadIndex round that begins
   * after this call.
   */
  Callback<Term> begin(Callback<Boolean> done) {
    long round = node.lastReadRound();
    long index = node.commitIndex();
    return done.delegateFailure(
        confirmed ->
            checks.add(
                new PendingCheck(
                    round, index, clock.millis() + RaftTimings.LEADER_TIMEOUT_MILLIS, done)));
  }

  void answer() {
    while (!checks.isEmpty()) {
      PendingCheck check = checks.element();
      List<ReplicaIncarnation> awaited =
          node.otherVoters().stream().filter(voter -> !isPresent(voter, check)).toList();
      if (!awaited.isEmpty() && clock.millis() < check.untilMillis() && mayYetAnswer(awaited)) {
        return;
      }
      checks
          .remove()
          .done()
          .ok(
              node.standing().admitted()
                  && awaited.stream().allMatch(voter -> keepsUp(voter, check)));
    }
  }

  void failAll(Failure refusal) {
    checks.forEach(check -> check.done().fail(refusal));
    checks.clear();
  }

  private boolean isPresent(ReplicaIncarnation voter, PendingCheck check) {
    return followers.hasAnsweredAfter(voter, check.afterRound())
        && followers.isAdmitted(voter)
        && followers.hasReplicated(voter, check.index());
  }

  /**
   * A voter with a slow disk may always be further behind than a check waits. It counts if its lag
   * is as bounded as a learner's must be for promotion: it can vote, and the entries that it lacks
   * are on a majority of the others.
   */
  private boolean keepsUp(ReplicaIncarnation voter, PendingCheck check) {
    return followers.hasAnsweredAfter(voter, check.afterRound())
        && followers.isAdmitted(voter)
        && followers.hasBoundedLag(voter, 1);
  }

  private boolean mayYetAnswer(List<ReplicaIncarnation> voters) {
    return voters.stream()
        .allMatch(voter -> followers.wasHeardWithin(voter, RaftTimings.LEADER_TIMEOUT_MILLIS));
  }
}
