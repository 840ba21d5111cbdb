package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.AppendRejected;
import dev.keel.raft.core.RaftRpc.InstallSnapshot;
import dev.keel.raft.core.RaftRpc.RequestChunk;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication to one follower.
 *
 * <p>No timer sends entries or a chunk again, or copies would pile up on a slow link. Heartbeats
 * follow what is in flight, and only an answer that shows a loss causes a resend.
 */
final class Progress {
  private static final long FULL_BATCH_BYTES = 128 << 10;
  private static final int MAX_BATCHES_IN_FLIGHT = 8;
  private static final long MAX_BYTES_IN_FLIGHT = MAX_BATCHES_IN_FLIGHT * FULL_BATCH_BYTES;
  private static final long MIN_BYTES_KEPT_FOR_CATCH_UP = 2 << 20;

  /** Over a slow link, a follower's answers wait for each chunk or batch to cross. */
  private static final long CATCH_UP_PATIENCE_MILLIS = 60 * RaftTimings.LEADER_TIMEOUT_MILLIS;

  private enum State {
    /** It is not known where the logs match, so requests carry no entries. */
    PROBING,
    /** Batches leave without waiting for the answers to earlier ones. */
    REPLICATING,
    /** The entries that it needs are gone. It is sent a snapshot, one chunk at a time. */
    INSTALLING
  }

  private record Batch(long lastIndex, long bytes) {}

  private final ReplicaState replica;
  private final RaftLog log;
  private final ReplicaIncarnation follower;
  private final Queue<Batch> inFlight = new ArrayDeque<>();
  private State state = State.REPLICATING;
  private Standing standing = new Standing(Tenure.FIRST, false);
  private long matchIndex;

  /** The entry after which the next request begins. */
  private long sentIndex;

  private long bytesInFlight;
  private long sequence;

  /** An answer to an earlier request than this says nothing of what is in flight now. */
  private long firstCurrentSequence = 1;

  private long answeredRound;
  private long heardAtMillis;
  private long sentAtMillis;
  private long patienceMillis = RaftTimings.LEADER_TIMEOUT_MILLIS;
  private boolean isRequestDue = true;

  /** While installing. It stays the same when the leader takes a newer one. */
  private @Nullable RaftSnapshot snapshot;

  private int nextChunk;
  private boolean isChunkInFlight;

  Progress(ReplicaState replica, ReplicaIncarnation follower) {
    this.replica = replica;
    this.log = replica.log;
    this.follower = follower;
    this.sentIndex = lastIndexToSend();
    this.heardAtMillis = replica.now().silenceMillis();
  }

  Standing standing() {
    return standing;
  }

  long matchIndex() {
    return matchIndex;
  }

  long answeredRound() {
    return answeredRound;
  }

  long silentMillis() {
    return replica.now().silenceMillis() - heardAtMillis;
  }

  boolean isSilent() {
    return silentMillis() >= RaftTimings.LEADER_TIMEOUT_MILLIS;
  }

  /** A new tenure gets no credit for what an earlier one has said. */
  void onAnswer(Standing latest, long round) {
    if (latest.tenure().isAfter(standing.tenure())) {
      matchIndex = 0;
      answeredRound = 0;
      standing = latest;
    } else if (latest.admitted()) {
      standing = latest;
    }
    answeredRound = Math.max(answeredRound, round);
    heardAtMillis = replica.now().silenceMillis();
  }

  void onAccepted(AppendAccepted answer) {
    check(answer.receivedIndex() <= log.lastIndex(), "a follower acknowledges only what was sent");
    matchIndex = Math.max(matchIndex, answer.flushedIndex());
    while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= matchIndex) {
      bytesInFlight -= inFlight.remove().bytes();
    }
    if (answer.receivedIndex() >= sentIndex) {
      sentIndex = answer.receivedIndex();
      if (state != State.REPLICATING) {
        enter(State.REPLICATING);
      }
    }
  }

  void onRejected(AppendRejected answer) {
    if (answer.sequence() >= firstCurrentSequence) {
      sentIndex = log.lastPossibleMatch(answer.hintIndex(), answer.hintTerm());
      enter(State.PROBING);
      isRequestDue = true;
    }
  }

  void onChunkRequested(RequestChunk request) {
    if (state == State.INSTALLING && request.sequence() >= firstCurrentSequence) {
      nextChunk = request.number();
      isChunkInFlight = false;
    }
  }

  /** Has the next {@link #send} send something, if only a heartbeat. */
  void requestAnswer() {
    isRequestDue = true;
  }

  /** A follower that has just been sent a request knows that its leader is alive. */
  void onHeartbeatDue() {
    isRequestDue |= replica.now().millis() - sentAtMillis >= RaftTimings.HEARTBEAT_MILLIS / 2;
  }

  void send(long round) {
    if (sentIndex < log.baseIndex()) {
      beginSnapshot();
    }
    if (snapshot != null) {
      sendChunk(snapshot, round);
      return;
    }
    while (state == State.REPLICATING && sentIndex < lastIndexToSend() && hasRoomForBatch()) {
      sendBatch(round);
    }
    if (isRequestDue) {
      sendUpTo(sentIndex, round);
    }
  }

  /**
   * The last entry that may go when the leader takes a snapshot. The follower must start again from
   * that snapshot if it has gone silent, or if that is less to send than the entries.
   */
  long lastUnneededIndex(RaftSnapshot taken) {
    long held = Math.max(state == State.REPLICATING ? matchIndex : sentIndex, log.baseIndex());
    if (held >= taken.index() || silentMillis() >= patienceMillis) {
      return taken.index();
    }
    long bytes = log.between(held, taken.index()).stream().mapToLong(LogEntry::bytes).sum();
    return bytes <= Math.max(taken.bytes(), MIN_BYTES_KEPT_FOR_CATCH_UP) ? held : taken.index();
  }

  /**
   * A learner gets only committed entries. If its log were ahead of every voter's, it would refuse
   * the vote that a holder of its uncommitted promotion needs, and could not stand itself.
   */
  private long lastIndexToSend() {
    return log.configuration().learners().contains(follower)
        ? replica.commitIndex()
        : log.lastIndex();
  }

  private boolean hasRoomForBatch() {
    return !isSilent()
        && inFlight.size() < MAX_BATCHES_IN_FLIGHT
        && bytesInFlight < MAX_BYTES_IN_FLIGHT;
  }

  private void sendBatch(long round) {
    long limit = lastIndexToSend();
    long lastIndex = sentIndex;
    long bytes = 0;
    while (lastIndex < limit && bytes < FULL_BATCH_BYTES) {
      bytes += log.entry(++lastIndex).bytes();
    }
    inFlight.add(new Batch(lastIndex, bytes));
    bytesInFlight += bytes;
    sendUpTo(lastIndex, round);
  }

  private void sendUpTo(long lastIndex, long round) {
    transmit(
        new AppendEntries(
            replica.term(),
            round,
            ++sequence,
            sentIndex,
            log.termAt(sentIndex),
            replica.commitIndex(),
            log.between(sentIndex, lastIndex)));
    sentIndex = lastIndex;
  }

  private void beginSnapshot() {
    enter(State.INSTALLING);
    snapshot = log.snapshot();
    sentIndex = snapshot.index();
    nextChunk = 0;
    isChunkInFlight = false;
  }

  private void sendChunk(RaftSnapshot source, long round) {
    Bytes chunk = null;
    if (!isChunkInFlight && !isSilent()) {
      chunk = source.chunks().get(nextChunk);
      isChunkInFlight = true;
      firstCurrentSequence = sequence + 1;
      patienceMillis = CATCH_UP_PATIENCE_MILLIS;
    }
    if (chunk != null || isRequestDue) {
      transmit(
          new InstallSnapshot(
              replica.term(),
              round,
              ++sequence,
              source.index(),
              source.term(),
              source.configuration(),
              source.chunks().size(),
              nextChunk,
              chunk));
    }
  }

  private void transmit(RaftRpc request) {
    isRequestDue = false;
    sentAtMillis = replica.now().millis();
    replica.send(follower, request);
  }

  private void enter(State next) {
    state = next;
    snapshot = null;
    inFlight.clear();
    bytesInFlight = 0;
    firstCurrentSequence = sequence + 1;
  }
}
