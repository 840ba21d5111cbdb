package dev.keel.broker.raft.leader;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.RaftNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches linearizable reads behind one ReadIndex round at a time. A read that arrives during a
 * round waits for the next, since the followers' replies to this one may already be in flight.
 */
final class ReadIndexBatcher {
  private static final int MAX_WAITING = 1 << 17;

  private record Round(long number, List<Callback<Term>> served) {}

  private final RaftNode node;
  private final Term term;
  private List<Callback<Term>> waiting = new ArrayList<>();
  private @Nullable Round round;

  ReadIndexBatcher(RaftNode node, Term term) {
    this.node = node;
    this.term = term;
  }

  /** Queues a read for the next round, or says why not. */
  @Nullable Failure offer(Callback<Term> done) {
    if (waiting.size() == MAX_WAITING) {
      return Failure.refused(ErrorCode.OVERLOADED, "Too many reads are waiting for this vnode.");
    }
    waiting.add(done);
    return null;
  }

  void beginRound() {
    if (round == null && !waiting.isEmpty()) {
      round = new Round(node.beginReadRound(), waiting);
      waiting = new ArrayList<>();
    }
  }

  /** Only while the node leads this term. */
  void answer() {
    Round current = round;
    if (current != null && node.confirmedReadRound() >= current.number()) {
      round = null;
      Result<Term> confirmed = Result.ok(term);
      current.served().forEach(done -> done.complete(confirmed));
    }
  }

  void failAll(Failure refusal) {
    if (round != null) {
      waiting.addAll(0, round.served());
      round = null;
    }
    waiting.forEach(done -> done.fail(refusal));
    waiting.clear();
  }
}
