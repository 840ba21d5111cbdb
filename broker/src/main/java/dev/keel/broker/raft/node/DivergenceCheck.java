package dev.keel.broker.raft.node;

import dev.keel.broker.raft.log.RaftLogRecord;
import dev.keel.broker.raft.log.RaftLogRecovery;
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
  private final int leastElectableTerm;

  /** A start applies the snapshot, and the log up to its last change of members but one. */
  private final long appliedAtStart;

  /** The node must have just been started. */
  public DivergenceCheck(MicroRaftNode node, RaftLogRecovery log) {
    this.node = node;
    this.appliedAtStart = node.commitIndex();
    this.self = log.replicaSetView().self();
    this.leastElectableTerm =
        Math.max(log.discardedFor(), log.replicaSetView().replicaSet().seeded() ? 1 : 0);
  }

  /**
   * Null, unless the message contradicts an applied entry. A restart applies less, and Raft then
   * truncates the rest as usual. If what a start applies is wrong too, the whole log goes.
   */
  public @Nullable List<Bytes> logToRestartFrom(RaftRpc message) {
    return switch (message) {
      case RaftRpc.AppendEntries append when contradictsApplied(append) ->
          logToFollow(append.term());
      // MicroRaft acknowledges a snapshot that ends at or before its commit index, and ignores it.
      case RaftRpc.InstallSnapshot snapshot
          when contradictsApplied(snapshot.lastIndex(), snapshot.lastTerm()) ->
          logToFollow(snapshot.term());
      default -> null;
    };
  }

  private @Nullable List<Bytes> logToFollow(int leaderTerm) {
    if (leaderTerm < node.term().value()) {
      return null;
    }
    if (node.commitIndex() > Math.max(appliedAtStart, node.snapshot().getIndex())) {
      return node.saveLog();
    }
    // Not simply the leader's term: it may be the rolled-back disk, and the only one to have that.
    int beyondOwnLog = Math.max(leastElectableTerm, node.lastEntry().getTerm() + 1);
    // A new term makes the leader forget how much of the log it had matched.
    return Stream.of(
            new RaftLogRecord.Opened(self),
            new RaftLogRecord.TermAndVote(leaderTerm + 1, null),
            new RaftLogRecord.Discarded(Math.min(leaderTerm, beyondOwnLog)))
        .map(RaftLogRecord.CODEC::encode)
        .toList();
  }

  /**
   * A replica that has discarded its log elects nobody, not even itself, that would have lost to
   * that log. Otherwise two such replicas could elect an empty log. So could two replicas of a
   * split's child, if one had missed the split and a rollback had taken it from the other.
   */
  public boolean allows(RaftRpc message) {
    return switch (message) {
      case RaftRpc.RequestPreVote request -> request.lastTerm() >= leastElectableTerm;
      case RaftRpc.RequestVote request -> request.lastTerm() >= leastElectableTerm;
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
