package dev.keel.broker.group;

import dev.keel.broker.group.state.CommitEffect;
import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.raft.core.RaftTimings;
import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Proposes members' cursor commits to the Raft log.
 *
 * <p>A commit's own entry proves the term, so a ReadIndex round before it adds nothing to safety.
 * The round gives a definite outcome: a deposed leader finds out before it proposes, and can refuse
 * where it would have had to say "unknown". So a leader that has just reached a quorum skips the
 * round, and one that wakes from a pause, or has been partitioned, does not. A reply that no entry
 * backs always has its round.
 */
final class CommitProposer {
  /**
   * For this long after a commit reached a quorum, the next one skips its ReadIndex round. It ends
   * before followers could start an election.
   */
  private static final long RECENT_QUORUM_NANOS =
      Duration.ofMillis(RaftTimings.LEADER_TIMEOUT_MILLIS / 2).toNanos();

  private final Loop loop;
  private final Term term;
  private final GroupStateMachine groups;
  private final GroupCommandProposer proposer;
  private final CommitVerifier verifier;
  private final PermitRevocations revocations;
  private final RebalanceBatcher rebalances;

  /** When the last commit that reached a majority was proposed. */
  private long lastQuorumNanos;

  CommitProposer(
      Loop loop,
      Term term,
      GroupStateMachine groups,
      GroupCommandProposer proposer,
      CommitVerifier verifier,
      PermitRevocations revocations,
      RebalanceBatcher rebalances) {
    this.loop = loop;
    this.term = term;
    this.groups = groups;
    this.proposer = proposer;
    this.verifier = verifier;
    this.revocations = revocations;
    this.rebalances = rebalances;
    this.lastQuorumNanos = loop.nanoTime() - RECENT_QUORUM_NANOS;
  }

  /** Proposes the commit at once if it needs no ReadIndex round, and returns whether it did. */
  boolean tryProposeWithoutReadIndex(Commit request, Callback<Done> done) {
    GroupCommand.CommitCursor command = commandOf(request);
    if (loop.nanoTime() - lastQuorumNanos < RECENT_QUORUM_NANOS
        && groups.find(request.group()) instanceof Result.Ok<Group>(var group)
        && revocations.hasNoStalePermits(group)
        && groups.effectOf(command, term) instanceof Result.Ok<CommitEffect>(var effect)
        && effect.changesAnything()) {
      verifyAndPropose(request, effect, done);
      return true;
    }
    return false;
  }

  /**
   * For a commit that has had its ReadIndex round, in a group with no stale permits. The dry run
   * keeps commits that would be refused or change nothing out of the Raft log.
   */
  void proposeAfterReadIndex(Commit request, Callback<Done> done) {
    switch (groups.effectOf(commandOf(request), term)) {
      case Result.Failed<CommitEffect>(var refusal) -> done.fail(refusal);
      case Result.Ok<CommitEffect>(var effect) when effect.changesAnything() ->
          verifyAndPropose(request, effect, done);
      case Result.Ok<CommitEffect> needless -> done.ok(Done.DONE);
    }
  }

  /** The entry applies only in the same generation, so it can advance no more than was verified. */
  private void verifyAndPropose(Commit request, CommitEffect effect, Callback<Done> done) {
    verifier.verify(
        request, effect, done.delegateFailure(verified -> propose(commandOf(request), done)));
  }

  private void propose(GroupCommand.CommitCursor command, Callback<Done> done) {
    long proposedNanos = loop.nanoTime();
    proposer.propose(
        command,
        result -> {
          if (result instanceof Result.Ok) {
            lastQuorumNanos = proposedNanos;
          }
          if (result instanceof Result.Ok && command.release()) {
            // The release stays committed even if the rebalance fails, which is then retried.
            rebalances.reassignReleased(command.group(), rebalanced -> done.complete(result));
          } else {
            done.complete(result);
          }
        });
  }

  private static GroupCommand.CommitCursor commandOf(Commit request) {
    return new GroupCommand.CommitCursor(
        request.group(), request.member(), request.token(), request.cursor(), request.release());
  }
}
