package dev.keel.broker.raft.leader;

import dev.keel.broker.limits.MessageSizes;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftEntryPayload.Commands;
import dev.keel.raft.core.RaftNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Queues a leader's commands, batches them into log entries, and completes their callbacks once
 * they are applied.
 */
final class ProposalQueue<R> {
  /** Few, so that load makes entries fuller. */
  private static final int MAX_UNCOMMITTED_ENTRIES = 8;

  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int MAX_QUEUED_COMMANDS = 32_768;

  private record Queued<R>(Bytes command, Callback<R> done) {}

  private record Logged<R>(long index, List<Callback<R>> waiting) {}

  private record Applied<R>(List<Result<R>> results, List<Callback<R>> waiting) {}

  private final RaftNode node;
  private final Term term;
  private final Queue<Queued<R>> queue = new ArrayDeque<>();
  private final Queue<Logged<R>> logged = new ArrayDeque<>();
  private final Queue<Applied<R>> applied = new ArrayDeque<>();
  private int queuedBytes;

  ProposalQueue(RaftNode node, Term term) {
    this.node = node;
    this.term = term;
  }

  /** Queues a command, or says why not. */
  @Nullable Failure offer(Bytes command, Callback<R> done) {
    if (command.length() > MessageSizes.MAX_COMMAND_BYTES) {
      return Failure.refused(ErrorCode.TOO_LARGE, "The change is too large to replicate.");
    }
    if (queue.size() == MAX_QUEUED_COMMANDS || queuedBytes + command.length() > MAX_QUEUED_BYTES) {
      return Failure.refused(ErrorCode.OVERLOADED, "Too many changes are waiting for this vnode.");
    }
    queue.add(new Queued<>(command, done));
    queuedBytes += command.length();
    return null;
  }

  void appendToLog() {
    while (!queue.isEmpty() && logged.size() < MAX_UNCOMMITTED_ENTRIES) {
      List<Bytes> commands = new ArrayList<>();
      List<Callback<R>> waiting = new ArrayList<>();
      int bytes = 0;
      while (!queue.isEmpty() && bytes < MessageSizes.FULL_RAFT_ENTRY_BYTES) {
        Queued<R> next = queue.remove();
        commands.add(next.command());
        waiting.add(next.done());
        bytes += next.command().length();
      }
      queuedBytes -= bytes;
      logged.add(new Logged<>(node.propose(new Commands(term, commands)), waiting));
    }
  }

  void onApplied(LogEntry entry, List<Result<R>> results) {
    if (!logged.isEmpty()
        && logged.element().index() == entry.index()
        && entry.term() == term.value()) {
      applied.add(new Applied<>(results, logged.remove().waiting()));
    }
  }

  void answer() {
    while (!applied.isEmpty()) {
      Applied<R> entry = applied.remove();
      Iterator<Result<R>> results = entry.results().iterator();
      entry.waiting().forEach(done -> done.complete(results.next()));
    }
  }

  /**
   * What entered the log is unknown: an entry that was truncated here may live on elsewhere, and a
   * later leader may commit it.
   */
  void failAll(Failure refusal) {
    Failure unknown = refusal.withOutcome(Outcome.UNKNOWN);
    applied.forEach(entry -> entry.waiting().forEach(done -> done.fail(unknown)));
    logged.forEach(entry -> entry.waiting().forEach(done -> done.fail(unknown)));
    queue.forEach(queued -> queued.done().fail(refusal));
    applied.clear();
    logged.clear();
    queue.clear();
  }
}
