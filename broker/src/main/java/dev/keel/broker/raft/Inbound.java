package dev.keel.broker.raft;

import static dev.keel.broker.raft.Node.MODELS;

import dev.keel.broker.raft.LedgerRecord.Entry;
import dev.keel.broker.raft.LedgerRecord.Piece;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.VnodeId;
import io.microraft.model.message.RaftMessage;
import java.util.List;

/** Turns a {@link Message} into what MicroRaft handles. */
final class Inbound {
  private Inbound() {}

  static RaftMessage translate(VnodeId group, Tenure from, Message message) {
    Endpoint sender = new Endpoint(from);
    return switch (message) {
      case Message.Append m ->
          MODELS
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
      case Message.Appended m ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setLastLogIndex(m.lastIndex())
              .build();
      case Message.Mismatch m ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setExpectedNextIndex(m.nextIndex())
              .build();
      case Message.Snapshot m -> snapshot(group, sender, m);
      case Message.PieceWanted m ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setSnapshotIndex(m.lastIndex())
              .setRequestedSnapshotChunkIndex(m.number())
              .build();
      case Message.AskPreVote m ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .build();
      case Message.PreVote m ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case Message.AskVote m ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .setSticky(m.sticky())
              .build();
      case Message.Vote m ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setGranted(m.granted())
              .build();
      case Message.TakeOver m ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .build();
    };
  }

  private static RaftMessage snapshot(VnodeId group, Endpoint leader, Message.Snapshot m) {
    Piece piece = m.piece();
    return MODELS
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
        .setGroupMembersView(m.members().view())
        .build();
  }
}
