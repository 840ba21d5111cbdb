package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica has in every role. Each change to its log or hard state queues its own write. */
final class ReplicaState {
  /** Behind a stuck disk further messages are dropped, which Raft allows of any message. */
  private static final int MAX_HELD_MESSAGES = 1024;

  final ReplicaIncarnation self;
  final Tenure tenure;
  final PeerFacts peers;
  final RaftLog log;
  final WriteQueue writes;

  private final List<RaftMessage> outbox = new ArrayList<>();
  private HardState hard;
  private Standing standing;
  private RaftTime now;
  private long commitIndex;
  private int heldMessages;

  ReplicaState(
      ReplicaIncarnation self, Tenure tenure, StoredLog stored, PeerFacts peers, RaftTime now) {
    this.self = self;
    this.tenure = tenure;
    this.peers = peers;
    this.now = now;
    this.log = new RaftLog(stored.snapshot(), stored.entries());
    this.writes = new WriteQueue(log.lastIndex());
    this.hard = stored.state();
    this.commitIndex = stored.snapshot().index();
    this.standing = new Standing(tenure, hard.admitted().equals(tenure) || isAdmissionCommitted());
  }

  RaftTime now() {
    return now;
  }

  void advanceTo(RaftTime time) {
    now = time;
  }

  long term() {
    return hard.term();
  }

  @Nullable ReplicaIncarnation votedFor() {
    return hard.votedFor();
  }

  Standing standing() {
    return standing;
  }

  long commitIndex() {
    return commitIndex;
  }

  boolean isVoter() {
    return log.configuration().voters().contains(self);
  }

  List<ReplicaIncarnation> otherVoters() {
    return log.configuration().voters().stream().filter(voter -> !voter.equals(self)).toList();
  }

  /** How long the oldest write has waited for its flush, to the tick. */
  long diskLagMillis() {
    return writes.ageMillis(0, now.millis());
  }

  void enterTerm(long term) {
    check(term > hard.term(), "a replica's term only rises");
    store(new HardState(term, null, Tenure.FIRST, hard.admitted()));
  }

  /** Gives this term's vote, unless another has it, and says whether the candidate has it now. */
  boolean voteFor(ReplicaIncarnation candidate, Tenure candidateTenure) {
    if (hard.votedFor() == null) {
      store(new HardState(hard.term(), candidate, candidateTenure, hard.admitted()));
    }
    return candidate.equals(hard.votedFor()) && candidateTenure.equals(hard.votedForTenure());
  }

  void append(LogEntry entry) {
    log.append(entry);
    write(new LogWrite.Append(entry));
  }

  void truncateFrom(long firstIndex) {
    check(firstIndex > commitIndex, "a leader has every committed entry");
    log.truncateFrom(firstIndex);
    writes.discardAfter(firstIndex - 1);
    write(new LogWrite.Truncate(firstIndex));
  }

  void install(RaftSnapshot snapshot) {
    check(snapshot.index() > commitIndex, "a leader has every committed entry");
    log.install(snapshot);
    writes.discardAfter(commitIndex);
    rewrite();
    commitUpTo(snapshot.index());
  }

  void rewrite() {
    write(new LogWrite.Replace(stored()));
  }

  StoredLog stored() {
    RaftSnapshot snapshot = log.snapshot();
    return new StoredLog(hard, snapshot, log.between(snapshot.index(), log.lastIndex()));
  }

  /**
   * A restart forgets the commit index, and may find no leader to tell it. So a replica stores that
   * it is admitted, and says so only then.
   */
  void commitUpTo(long index) {
    check(index <= log.lastIndex(), "a replica holds what it knows to be committed");
    commitIndex = Math.max(commitIndex, index);
    if (!hard.admitted().equals(tenure) && isAdmissionCommitted()) {
      store(new HardState(hard.term(), hard.votedFor(), hard.votedForTenure(), tenure));
      writes.afterFlush(() -> standing = new Standing(tenure, true));
    }
  }

  void write(LogWrite write) {
    writes.add(write, log.lastIndex(), now.millis());
  }

  /** For an RPC that promises nothing about any write that is not yet durable. */
  void send(ReplicaIncarnation to, RaftRpc rpc) {
    outbox.add(messageTo(to, rpc));
  }

  void sendAfterFlush(ReplicaIncarnation to, RaftRpc rpc) {
    if (heldMessages < MAX_HELD_MESSAGES) {
      RaftMessage message = messageTo(to, rpc);
      heldMessages++;
      writes.afterFlush(
          () -> {
            heldMessages--;
            outbox.add(message);
          });
    }
  }

  List<RaftMessage> takeMessages() {
    List<RaftMessage> taken = List.copyOf(outbox);
    outbox.clear();
    return taken;
  }

  private RaftMessage messageTo(ReplicaIncarnation to, RaftRpc rpc) {
    return new RaftMessage(self, to, standing, log.configuration().tenureOf(to), rpc);
  }

  private boolean isAdmissionCommitted() {
    return log.configurationAt(commitIndex).tenureOf(self).equals(tenure);
  }

  private void store(HardState next) {
    hard = next;
    write(new LogWrite.SetState(next));
  }
}
