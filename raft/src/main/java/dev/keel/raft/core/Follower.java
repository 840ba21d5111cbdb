package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.AppendRejected;
import dev.keel.raft.core.RaftRpc.InstallSnapshot;
import dev.keel.raft.core.RaftRpc.RequestChunk;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes entries and snapshots from the leader of one term.
 *
 * <p>No answer waits for the disk. Each says how much is flushed, and another follows when more is.
 * "I know of no later term" depends on no write, so a slow disk delays neither a ReadIndex round
 * nor the leader's check of its quorum.
 */
final class Follower {
  private final ReplicaState replica;
  private final RaftLog log;
  private final ReplicaIncarnation leader;
  private final List<Bytes> arrivingChunks = new ArrayList<>();
  private long arrivingIndex;

  /** The log is known to match the leader's up to here. */
  private long receivedIndex;

  private long acknowledgedIndex;
  private long round;

  Follower(ReplicaState replica, ReplicaIncarnation leader) {
    this.replica = replica;
    this.log = replica.log;
    this.leader = leader;
  }

  ReplicaIncarnation leader() {
    return leader;
  }

  void onAppend(AppendEntries request) {
    boolean beginsRound = request.round() > round;
    round = Math.max(round, request.round());
    if (!matches(request.previousIndex(), request.previousTerm())) {
      reject(request);
      return;
    }
    for (LogEntry entry : request.entries()) {
      if (!matches(entry.index(), entry.term())) {
        if (entry.index() <= log.lastIndex()) {
          replica.truncateFrom(entry.index());
        }
        replica.append(entry);
      }
    }
    receivedUpTo(request.previousIndex() + request.entries().size(), request.commitIndex());
    boolean flushAnswersSoon = flushedIndex() < receivedIndex && replica.diskLagMillis() == 0;
    if (beginsRound || request.entries().isEmpty() || !flushAnswersSoon) {
      accept();
    }
  }

  void onSnapshot(InstallSnapshot request) {
    round = Math.max(round, request.round());
    if (!matches(request.lastIndex(), request.lastTerm())) {
      if (request.lastIndex() < arrivingIndex) {
        return;
      }
      collect(request);
      if (arrivingChunks.size() < request.chunkCount()) {
        replica.send(
            leader,
            new RequestChunk(
                replica.term(), round, request.sequence(), arrivingIndex, arrivingChunks.size()));
        return;
      }
      replica.install(
          new RaftSnapshot(
              arrivingIndex,
              request.lastTerm(),
              request.configuration(),
              List.copyOf(arrivingChunks)));
    }
    receivedUpTo(request.lastIndex(), request.lastIndex());
    accept();
  }

  void onFlush() {
    if (flushedIndex() > acknowledgedIndex) {
      accept();
    }
  }

  /** Whether the leader has another entry where this replica has a committed one. */
  boolean isContradictedBy(RaftRpc rpc) {
    return switch (rpc) {
      case AppendEntries request ->
          contradicts(request.previousIndex(), request.previousTerm())
              || (request.previousIndex() < replica.commitIndex()
                  && request.entries().stream()
                      .anyMatch(entry -> contradicts(entry.index(), entry.term())));
      case InstallSnapshot request -> contradicts(request.lastIndex(), request.lastTerm());
      default -> false;
    };
  }

  private boolean contradicts(long index, long term) {
    if (index < log.baseIndex()) {
      return term > log.termAt(log.baseIndex());
    }
    return index > replica.commitIndex()
        ? term < log.termAt(replica.commitIndex())
        : term != log.termAt(index);
  }

  /** What a snapshot has replaced was committed, so the leader has the same. */
  private boolean matches(long index, long term) {
    return index < log.baseIndex() || log.has(index, term);
  }

  private void collect(InstallSnapshot request) {
    if (request.lastIndex() > arrivingIndex) {
      arrivingIndex = request.lastIndex();
      arrivingChunks.clear();
    }
    Bytes chunk = request.chunk();
    if (chunk != null && request.number() == arrivingChunks.size()) {
      Bytes detached = Bytes.wrap(chunk.toArray());
      arrivingChunks.add(detached);
      replica.write(new LogWrite.StageChunk(request.number(), detached));
    }
  }

  private void receivedUpTo(long index, long leaderCommitIndex) {
    receivedIndex = Math.max(receivedIndex, index);
    replica.commitUpTo(Math.min(leaderCommitIndex, receivedIndex));
    if (receivedIndex >= arrivingIndex) {
      arrivingChunks.clear();
    }
  }

  private long flushedIndex() {
    return Math.min(receivedIndex, replica.writes.flushedIndex());
  }

  private void accept() {
    acknowledgedIndex = flushedIndex();
    replica.send(
        leader, new AppendAccepted(replica.term(), round, receivedIndex, acknowledgedIndex));
  }

  private void reject(AppendEntries request) {
    long hint = log.lastPossibleMatch(request.previousIndex() - 1, request.previousTerm());
    check(hint >= replica.commitIndex(), "a leader has every committed entry");
    replica.send(
        leader,
        new AppendRejected(replica.term(), round, request.sequence(), hint, log.termAt(hint)));
  }
}
