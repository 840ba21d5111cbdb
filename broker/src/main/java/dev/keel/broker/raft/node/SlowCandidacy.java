package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.log.UnflushedWrites;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.protocol.cluster.Term;

/**
 * Keeps a candidate on a slow disk from ending its election too soon. Its requests leave only once
 * its own vote is flushed, and a voter's disk may be as slow. So for twice the time that its flush
 * took, it neither asks for a pre-vote nor grants one.
 *
 * <p>It only drops messages, so it cannot make anything unsafe.
 */
public final class SlowCandidacy {
  /** A disk that was stuck for a while says little of the others. */
  private static final long LONGEST_WAIT_MILLIS = 8_000;

  private final PauseExcludingClock clock;
  private final UnflushedWrites unflushed;
  private final MicroRaftNode node;
  private Term term = Term.NONE;
  private long waitUntilMillis;

  public SlowCandidacy(PauseExcludingClock clock, UnflushedWrites unflushed, MicroRaftNode node) {
    this.clock = clock;
    this.unflushed = unflushed;
    this.node = node;
  }

  public boolean allowsOutbound(RaftRpc message) {
    if (message instanceof RaftRpc.RequestVote && !term.equals(node.term())) {
      term = node.term();
      timeTheFlush();
    }
    boolean endsElection =
        message instanceof RaftRpc.RequestPreVote
            || (message instanceof RaftRpc.PreVote answer && answer.granted());
    return !endsElection
        || !node.isCandidate()
        || (unflushed.isEmpty() && clock.millis() >= waitUntilMillis);
  }

  private void timeTheFlush() {
    long sinceMillis = clock.millis();
    unflushed.hold(
        Long.MAX_VALUE,
        () -> {
          long took = clock.millis() - sinceMillis;
          waitUntilMillis = clock.millis() + Math.min(2 * took, LONGEST_WAIT_MILLIS);
        });
  }
}
