package dev.keel.broker.raft.message;

import static dev.keel.broker.raft.log.MicroRaftModels.FACTORY;

import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.RaftLogRecord.Piece;
import dev.keel.broker.raft.log.ReplicaEndpoint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.VnodeId;
import io.microraft.model.message.RaftMessage;
import java.util.List;

/** Turns a {@link RaftRpc} into what MicroRaft handles. */
public final class InboundRpcConverter {
  private InboundRpcConverter() {}

  public static RaftMessage translate(VnodeId group, ReplicaIncarnation from, RaftRpc message) {
    ReplicaEndpoint sender = new ReplicaEndpoint(from);
    return switch (message) {
      case RaftRpc.Append m ->
          FACTORY
              .createAppendEntriesRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setPreviousLogIndex(m.previousIndex())
              .setPreviousLogTerm(m.previousTerm())
              .setCommitIndex(m.commitIndex())
              .setLogEntries(m.entries().stream().map(Entry::toLogEntry).toList())
              .build();
      case RaftRpc.Appended m ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setLastLogIndex(m.lastIndex())
              .build();
      case RaftRpc.Mismatch m ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setExpectedNextIndex(m.nextIndex())
              .build();
      case RaftRpc.Snapshot m -> snapshot(group, sender, m);
      case RaftRpc.PieceWanted m ->
          FACTORY
              .createInstallSnapshotResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setSnapshotIndex(m.lastIndex())
              .setRequestedSnapshotChunkIndex(m.number())
              .build();
      case RaftRpc.AskPreVote m ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .build();
      case RaftRpc.PreVote m ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case RaftRpc.AskVote m ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .setSticky(m.sticky())
              .build();
      case RaftRpc.Vote m ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case RaftRpc.TakeOver m ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .build();
    };
  }

  private static RaftMessage snapshot(VnodeId group, ReplicaEndpoint leader, RaftRpc.Snapshot m) {
    Piece piece = m.piece();
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(group)
        .setSender(leader)
        .setTerm(m.term())
        .setQuerySequenceNumber(m.round())
        .setFlowControlSequenceNumber(m.flow())
        .setSenderLeader(true)
        .setSnapshotIndex(m.lastIndex())
        .setSnapshotTerm(m.lastTerm())
        .setTotalSnapshotChunkCount(m.pieceCount())
        .setSnapshotChunk(piece == null ? null : piece.toChunk())
        .setSnapshottedMembers(List.of(leader))
        .setGroupMembersView(m.configuration().view())
        .build();
  }
}
