package dev.keel.broker.raft.node;

import dev.keel.broker.raft.log.RaftLogRecord;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a leader lacks entries which this replica has applied. Raft rules that out, so
 * MicroRaft never looks; but a rolled-back disk that votes can fork a group's history. The leader's
 * branch is the one that stays.
 */
public final class DivergenceCheck {
  private final MicroRaftNode node;
  private final ReplicaIncarnation self;
  private final int discardedFor;

  public DivergenceCheck(MicroRaftNode node, ReplicaIncarnation self, int discardedFor) {
    this.node = node;
    this.self = self;
    this.discardedFor = discardedFor;
  }

  /**
   * Null, unless the message contradicts an applied entry. A restart applies only the snapshot, and
   * Raft then truncates the rest as usual. If the snapshot is wrong too, the whole log goes.
   */
  public @Nullable List<Bytes> logToRestartFrom(RaftRpc message) {
    if (!(message instanceof RaftRpc.AppendEntries append)
        || append.term() < node.term().value()
        || !contradictsApplied(append)) {
      return null;
    }
    if (node.commitIndex() > node.snapshot().getIndex()) {
      return node.saveLog();
    }
    // A new term makes the leader forget how much of the log it had matched.
    return Stream.of(
            new RaftLogRecord.Opened(self),
            new RaftLogRecord.TermAndVote(append.term() + 1, null),
            new RaftLogRecord.Discarded(append.term()))
        .map(RaftLogRecord.CODEC::encode)
        .toList();
  }

  /**
   * A replica that has discarded its log elects nobody, not even itself, that lacks what it gave
   * way to. Otherwise two such replicas could elect an empty log.
   */
  public boolean allows(RaftRpc message) {
    return switch (message) {
      case RaftRpc.RequestPreVote request -> request.lastTerm() >= discardedFor;
      case RaftRpc.RequestVote request -> request.lastTerm() >= discardedFor;
      default -> true;
    };
  }

  private boolean contradictsApplied(RaftRpc.AppendEntries append) {
    return contradictsApplied(append.previousIndex(), append.previousTerm())
        || (append.previousIndex() < node.commitIndex()
            && append.entries().stream()
                .anyMatch(entry -> contradictsApplied(entry.index(), entry.term())));
  }

  /** Of the entries before a snapshot, all that is known is that none has a later term. */
  private boolean contradictsApplied(long index, int term) {
    long snapshotIndex = node.snapshot().getIndex();
    if (index < snapshotIndex) {
      return term > node.snapshot().getTerm();
    }
    return index <= node.commitIndex() && term != node.termAt(index);
  }
}
