package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.RaftLogWriter;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.LogWrite;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode;
import dev.keel.runtime.Deferred;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link RaftNode} to this broker's log store and transport, and to a state machine.
 * Writes are made and entries applied at once. Messages wait for {@link #send}.
 */
public final class RaftDriver<R> {
  /** Is told the results of each entry's commands, as the entry is applied. */
  public interface ResultListener<R> {
    void applied(LogEntry entry, List<Result<R>> results);
  }

  private static final int MAX_ENTRIES_BETWEEN_SNAPSHOTS = 2_000;

  private final RaftContext context;
  private final ReplicaSetView replicaSetView;
  private final RaftLogWriter writer;
  private final EntryApplier<?, R> applier;
  private final ResultListener<R> listener;
  private final Deferred onChange;
  private final RaftNode node;
  private boolean stopped;

  public RaftDriver(
      RaftContext context,
      RaftLogRecovery log,
      EntryApplier<?, R> applier,
      ResultListener<R> listener,
      Deferred onChange) {
    this.context = context;
    this.replicaSetView = log.replicaSetView();
    this.writer =
        new RaftLogWriter(context.raftLogs(), replicaSetView.group(), replicaSetView.self());
    this.applier = applier;
    this.listener = listener;
    this.onChange = onChange;
    this.node =
        new RaftNode(
            replicaSetView.self(),
            context.tenure().get(),
            log.stored(),
            replicaSetView,
            context.loop().random(),
            context.clock().now());
  }

  /** Whoever gives it any input must then call {@link #process} or {@link #send}. */
  public RaftNode node() {
    return node;
  }

  /** Writes and applies, and tells the owner that something may have changed. */
  public void process() {
    writeAndApply();
    onChange.request();
  }

  public void send() {
    writeAndApply();
    for (RaftMessage message : node.takeMessages()) {
      context
          .transport()
          .send(
              message.to().disk(),
              replicaSetView.group(),
              RaftEnvelope.CODEC.encode(RaftEnvelope.of(message)));
    }
  }

  public void stop() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  public void takeSnapshot() {
    if (node.appliedSinceSnapshot() > 0) {
      node.compact(applier.takeSnapshot());
    }
  }

  /** The logs of hundreds of vnodes, each too short for a snapshot, could outgrow a full disk. */
  public void rewriteLog() {
    if (applier.isWorthCompacting()) {
      takeSnapshot();
      writeAndApply();
    } else {
      saveLog();
    }
  }

  /** Rewrites the Raft log, and gives its records, from which another node can be started. */
  public List<Bytes> saveLog() {
    writeAndApply();
    return writer.replace(node.stored());
  }

  public @Nullable ReplicaMove committedMove() {
    return applier.committedMove();
  }

  public @Nullable LeaderHint leader() {
    return hint(node.leader());
  }

  /** The leader, or failing that the candidate that this replica has voted for. */
  public @Nullable LeaderHint likelyLeader() {
    ReplicaIncarnation likely = node.leader() != null ? node.leader() : node.votedFor();
    return replicaSetView.self().equals(likely) ? null : hint(likely);
  }

  private @Nullable LeaderHint hint(@Nullable ReplicaIncarnation replica) {
    return replica == null
        ? null
        : new LeaderHint(replicaSetView.group(), new Term(node.term()), replica.disk());
  }

  private void writeAndApply() {
    RaftNode.Committed committed = node.takeCommitted();
    if (committed.snapshot() != null) {
      applier.installSnapshot(committed.snapshot().chunks());
    }
    for (LogEntry entry : committed.entries()) {
      listener.applied(entry, applier.apply(entry.payload()));
      onChange.request();
    }
    if (applier.wantsSnapshot() || node.appliedSinceSnapshot() >= MAX_ENTRIES_BETWEEN_SNAPSHOTS) {
      takeSnapshot();
    }
    List<LogWrite> writes = node.takeWrites();
    int count = writes.size();
    if (count > 0) {
      writes.forEach(writer::write);
      context.raftLogs().afterFlush(() -> persisted(count));
    }
  }

  private void persisted(int count) {
    if (!stopped) {
      node.persisted(count);
      process();
    }
  }
}
