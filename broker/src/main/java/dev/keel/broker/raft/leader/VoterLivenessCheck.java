package dev.keel.broker.raft.leader;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.RaftTimings;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Finds out whether all of a group's voters are there. Each must answer a confirming round that
 * began after the question, so one that has just died is never counted.
 */
final class VoterLivenessCheck {
  private record Call(long afterRound, long index, long untilMillis, Callback<Boolean> done) {}

  private final MicroRaftNode node;
  private final PauseExcludingClock clock;
  private final FollowerProgressTracker followers;
  private final Queue<Call> calls = new ArrayDeque<>();

  VoterLivenessCheck(
      MicroRaftNode node, PauseExcludingClock clock, FollowerProgressTracker followers) {
    this.node = node;
    this.clock = clock;
    this.followers = followers;
  }

  /** Begins one. What it returns is to hear the end of a round that begins after this. */
  Callback<Term> begin(Callback<Boolean> done) {
    long round = node.lastRound();
    long index = node.commitIndex();
    return done.delegateFailure(
        confirmed ->
            calls.add(new Call(round, index, clock.millis() + RaftTimings.SILENCE_MILLIS, done)));
  }

  void answer() {
    while (!calls.isEmpty()) {
      Call call = calls.element();
      List<ReplicaIncarnation> awaited =
          node.otherVoters().stream().filter(voter -> !isPresent(voter, call)).toList();
      if (!awaited.isEmpty() && clock.millis() < call.untilMillis() && mayYetAnswer(awaited)) {
        return;
      }
      calls.remove().done().ok(awaited.isEmpty());
    }
  }

  void abandon(Failure refusal) {
    calls.forEach(call -> call.done().fail(refusal));
    calls.clear();
  }

  private boolean isPresent(ReplicaIncarnation voter, Call call) {
    return followers.hasAnsweredAfter(voter, call.afterRound())
        && followers.has(voter, call.index());
  }

  private boolean mayYetAnswer(List<ReplicaIncarnation> voters) {
    return voters.stream()
        .allMatch(voter -> followers.wasHeardWithin(voter, RaftTimings.SILENCE_MILLIS));
  }
}
