package dev.keel.broker.raft.message;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.limits.MessageSizes;
import dev.keel.broker.raft.log.NumberedChunk;
import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.log.RaftLogRecord.Entry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.ArrayList;
import java.util.List;

/** Turns what MicroRaft sends into a {@link RaftRpc}. */
public final class OutboundRpcConverter {

  private OutboundRpcConverter() {}

  public static RaftRpc convert(RaftMessage message) {
    int term = message.getTerm();
    return switch (message) {
      case AppendEntriesRequest m ->
          new RaftRpc.AppendEntries(
              term,
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              m.getPreviousLogIndex(),
              m.getPreviousLogTerm(),
              m.getCommitIndex(),
              prefixThatFits(m.getLogEntries()));
      case AppendEntriesSuccessResponse m ->
          new RaftRpc.AppendAccepted(
              term,
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              m.getLastLogIndex());
      case AppendEntriesFailureResponse m ->
          new RaftRpc.AppendRejected(
              term,
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              m.getExpectedNextIndex());
      case InstallSnapshotRequest m -> snapshot(m);
      case InstallSnapshotResponse m ->
          new RaftRpc.RequestChunk(
              term,
              m.getQuerySequenceNumber(),
              m.getFlowControlSequenceNumber(),
              m.getSnapshotIndex(),
              m.getRequestedSnapshotChunkIndex());
      case PreVoteRequest m ->
          new RaftRpc.RequestPreVote(term, m.getLastLogIndex(), m.getLastLogTerm());
      case PreVoteResponse m -> new RaftRpc.PreVote(term, m.isGranted());
      case VoteRequest m ->
          new RaftRpc.RequestVote(term, m.getLastLogIndex(), m.getLastLogTerm(), m.isSticky());
      case VoteResponse m -> new RaftRpc.Vote(term, m.isGranted());
      case TriggerLeaderElectionRequest m ->
          new RaftRpc.TimeoutNow(term, m.getLastLogIndex(), m.getLastLogTerm());
      default -> throw new IllegalArgumentException("Not a Raft message: " + message);
    };
  }

  private static RaftRpc snapshot(InstallSnapshotRequest request) {
    check(request.isSenderLeader(), "only a leader sends snapshots");
    SnapshotChunk chunk = request.getSnapshotChunk();
    return new RaftRpc.InstallSnapshot(
        request.getTerm(),
        request.getQuerySequenceNumber(),
        request.getFlowControlSequenceNumber(),
        request.getSnapshotIndex(),
        request.getSnapshotTerm(),
        request.getTotalSnapshotChunkCount(),
        RaftConfiguration.of(request.getGroupMembersView()),
        chunk == null ? null : NumberedChunk.of(chunk));
  }

  private static List<Entry> prefixThatFits(List<LogEntry> entries) {
    List<Entry> prefix = new ArrayList<>(entries.size());
    long bytes = 0;
    while (prefix.size() < entries.size() && bytes < MessageSizes.FULL_RAFT_MESSAGE_BYTES) {
      Entry entry = Entry.of(entries.get(prefix.size()));
      bytes += entry.payload().bytes();
      prefix.add(entry);
    }
    return prefix;
  }
}
