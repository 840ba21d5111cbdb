package dev.keel.broker.raft.message;

import static dev.keel.broker.raft.log.MicroRaftModels.FACTORY;

import dev.keel.broker.raft.log.NumberedChunk;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import dev.keel.broker.raft.log.ReplicaEndpoint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.VnodeId;
import io.microraft.model.message.RaftMessage;
import java.util.List;

/** Turns a {@link RaftRpc} into what MicroRaft handles. */
public final class InboundRpcConverter {
  private InboundRpcConverter() {}

  public static RaftMessage convert(VnodeId group, ReplicaIncarnation from, RaftRpc message) {
    ReplicaEndpoint sender = new ReplicaEndpoint(from);
    return switch (message) {
      case RaftRpc.AppendEntries m ->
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
      case RaftRpc.AppendAccepted m ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setLastLogIndex(m.lastIndex())
              .build();
      case RaftRpc.AppendRejected m ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setQuerySequenceNumber(m.round())
              .setFlowControlSequenceNumber(m.flow())
              .setExpectedNextIndex(m.nextIndex())
              .build();
      case RaftRpc.InstallSnapshot m -> snapshot(group, sender, m);
      case RaftRpc.RequestChunk m ->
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
      case RaftRpc.RequestPreVote m ->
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
      case RaftRpc.RequestVote m ->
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
      case RaftRpc.TimeoutNow m ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(group)
              .setSender(sender)
              .setTerm(m.term())
              .setLastLogIndex(m.lastIndex())
              .setLastLogTerm(m.lastTerm())
              .build();
      case RaftRpc.SaveWatermarks m -> throw notForMicroRaft(m);
      case RaftRpc.WatermarksSaved m -> throw notForMicroRaft(m);
    };
  }

  private static IllegalArgumentException notForMicroRaft(RaftRpc message) {
    return new IllegalArgumentException("MicroRaft has no such message: " + message);
  }

  private static RaftMessage snapshot(
      VnodeId group, ReplicaEndpoint leader, RaftRpc.InstallSnapshot m) {
    NumberedChunk chunk = m.chunk();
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
        .setTotalSnapshotChunkCount(m.chunkCount())
        .setSnapshotChunk(chunk == null ? null : chunk.copy().toChunk())
        .setSnapshottedMembers(List.of(leader))
        .setGroupMembersView(m.configuration().view())
        .build();
  }
}
