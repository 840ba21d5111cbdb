package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.RaftRpc.AppendAccepted;
import dev.keel.raft.core.RaftRpc.AppendEntries;
import dev.keel.raft.core.RaftRpc.AppendRejected;
import dev.keel.raft.core.RaftRpc.InstallSnapshot;
import dev.keel.raft.core.RaftRpc.PreVote;
import dev.keel.raft.core.RaftRpc.RequestChunk;
import dev.keel.raft.core.RaftRpc.RequestPreVote;
import dev.keel.raft.core.RaftRpc.RequestVote;
import dev.keel.raft.core.RaftRpc.TimeoutNow;
import dev.keel.raft.core.RaftRpc.Vote;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group, for one run of its process.
 *
 * <p>{@link #step}, {@link #tick}, {@link #persisted} and a leader's requests go in. After any of
 * them, or several, the host takes what has come out: {@link #takeWrites}, {@link #takeCommitted}
 * and {@link #takeMessages}, in any order. A message may be sent at once, since one that depends on
 * a write comes out only when that is persisted. A node that has thrown must not be used again.
 */
public final class RaftNode {
  /** A learner is a follower that is no voter of its {@link #configuration}. */
  public enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
  }

  /**
   * What the state machine must do next: restore the snapshot, if any, and then apply the entries.
   */
  public record Committed(@Nullable RaftSnapshot snapshot, List<LogEntry> entries) {}

  private final ReplicaState replica;
  private final RaftLog log;
  private final Election election;
  private @Nullable Leader leading;

  /** From the first request of this term's leader until the term ends, even if that goes silent. */
  private @Nullable Follower following;

  /**
   * This term's leader, while it is taken to be alive. Elections go on only while there is none.
   */
  private @Nullable ReplicaIncarnation leader;

  private long leaderHeardAtMillis;
  private long appliedIndex;
  private Tenure latestTenure;
  private boolean isObsolete;

  /** {@code stored} is taken to be durable. */
  public RaftNode(
      ReplicaIncarnation self,
      Tenure tenure,
      StoredLog stored,
      PeerFacts peers,
      RandomGenerator random,
      RaftTime now) {
    this.replica = new ReplicaState(self, tenure, stored, peers, now);
    this.log = replica.log;
    this.election = new Election(replica, random);
    this.latestTenure = tenure;
  }

  /**
   * A new node asks for pre-votes at its first tick, unless this has it wait for a preferred one.
   */
  public void giveHeadStart() {
    election.giveHeadStart();
  }

  /**
   * Call it several times in each heartbeat period. Heartbeats are due at multiples of the period,
   * so that those of all groups leave together.
   *
   * @return false if nothing has changed but the time
   */
  public boolean tick(RaftTime now) {
    boolean isHeartbeatDue =
        now.millis() / RaftTimings.HEARTBEAT_MILLIS
            > replica.now().millis() / RaftTimings.HEARTBEAT_MILLIS;
    replica.advanceTo(now);
    if (leader == null) {
      return election.tick();
    }
    if (!isHeartbeatDue) {
      return false;
    }
    if (leading != null ? leading.shouldStepDown() : isLeaderSilent()) {
      seekLeader();
      return true;
    }
    if (leading != null) {
      leading.onHeartbeatDue();
    }
    return leading != null;
  }

  public void step(RaftMessage message) {
    check(message.to().equals(replica.self), "a message reaches the replica that it is for");
    if (message.toTenure().isAfter(latestTenure)) {
      latestTenure = message.toTenure();
    }
    RaftRpc rpc = message.rpc();
    if (rpc.term() < term() || isDisruptive(message)) {
      refuse(message);
      return;
    }
    boolean isTermProposed =
        rpc instanceof RequestPreVote || (rpc instanceof PreVote answer && answer.granted());
    if (rpc.term() > term() && !isTermProposed) {
      forgetLeader();
      replica.enterTerm(rpc.term());
      election.onNewTerm();
      following = null;
    }
    long termBefore = term();
    dispatch(message);
    if (term() > termBefore) {
      following = null;
    }
  }

  /** The next {@code count} of the writes that were taken are durable. */
  public void persisted(int count) {
    replica.writes.persisted(count);
    if (leading != null) {
      leading.onFlush();
    } else if (following != null) {
      following.onFlush();
    }
  }

  /**
   * If the peer is the leader, acts as if it had timed out. A wrong suspicion deposes nobody,
   * unless a quorum shares it.
   */
  public void suspect(ReplicaIncarnation peer) {
    if (leading == null && peer.equals(leader)) {
      seekLeader();
    }
  }

  /** A connection to the peer is up, so whatever was waiting to try it again does so now. */
  public void reachable(ReplicaIncarnation peer) {
    if (leading != null) {
      leading.reachable(peer);
    } else if (leader == null) {
      election.reachable(peer);
    }
  }

  /** Replaces the entries that have been taken as committed with the state after them. */
  public void compact(List<Bytes> chunks) {
    check(appliedSinceSnapshot() > 0, "a snapshot is later than the last");
    RaftSnapshot taken =
        new RaftSnapshot(
            appliedIndex, log.termAt(appliedIndex), log.configurationAt(appliedIndex), chunks);
    log.compact(taken, leading == null ? appliedIndex : leading.lastUnneededIndex(taken));
    replica.rewrite();
  }

  /** What the disk holds once all writes so far are made. */
  public StoredLog stored() {
    return replica.stored();
  }

  /** The writes to make, in order. */
  public List<LogWrite> takeWrites() {
    return replica.writes.take();
  }

  /** A leader builds its requests now, so all that was proposed since the last call shares them. */
  public List<RaftMessage> takeMessages() {
    if (leading != null) {
      leading.send();
    }
    return replica.takeMessages();
  }

  public Committed takeCommitted() {
    RaftSnapshot snapshot = log.snapshot();
    Committed committed =
        new Committed(
            snapshot.index() > appliedIndex ? snapshot : null,
            log.between(Math.max(appliedIndex, snapshot.index()), commitIndex()));
    appliedIndex = commitIndex();
    return committed;
  }

  /** Appends an entry and returns its index. For a leader that is not transferring. */
  public long propose(RaftEntryPayload payload) {
    return asLeader().propose(payload);
  }

  /**
   * Logs a configuration that is one step from the present one. For an established leader that is
   * neither transferring nor changing members, and that stays a voter.
   */
  public void reconfigure(RaftConfiguration next) {
    asLeader().reconfigure(next);
  }

  /**
   * Begins a ReadIndex round of an established leader, and returns its number. Once that is {@link
   * #confirmedReadRound confirmed}, the commit index covers all that any leader had committed by
   * now.
   */
  public long beginReadRound() {
    return asLeader().beginReadRound();
  }

  public long lastReadRound() {
    return asLeader().round();
  }

  public long confirmedReadRound() {
    return asLeader().confirmedRound();
  }

  /**
   * Has another voter stand once it has the whole log. The leader gives that up after a timeout.
   */
  public void transferTo(ReplicaIncarnation target) {
    asLeader().transferTo(target);
  }

  public boolean isTransferring() {
    return leading != null && leading.isTransferring();
  }

  /** What a leader knows of {@code peer}, if that is another member. */
  public @Nullable FollowerStatus follower(ReplicaIncarnation peer) {
    return asLeader().statusOf(peer);
  }

  /**
   * Whether these of a leader's members, as they stand now, would be a quorum of a configuration.
   */
  public boolean isQuorum(RaftConfiguration configuration, Predicate<ReplicaIncarnation> present) {
    return asLeader().isQuorum(configuration, present);
  }

  public Role role() {
    return leading != null ? Role.LEADER : election.role();
  }

  /** Whether it leads, and has committed an entry of its own term, and so all that came before. */
  public boolean isEstablished() {
    return leading != null && leading.isEstablished();
  }

  public long term() {
    return replica.term();
  }

  public @Nullable ReplicaIncarnation leader() {
    return leader;
  }

  public @Nullable ReplicaIncarnation votedFor() {
    return replica.votedFor();
  }

  public Standing standing() {
    return replica.standing();
  }

  /**
   * The latest tenure of this disk that a peer has named. If that is after this node's own, the
   * node can never be admitted, and must start again in a later one.
   */
  public Tenure latestTenure() {
    return latestTenure;
  }

  /**
   * Whether it has applied entries that the group lost with an empty disk, as a learner may have.
   * It must then start again with its hard state, but with an empty log and state machine.
   */
  public boolean isObsolete() {
    return isObsolete;
  }

  /** The silent voters, if a majority answers and only the restart rule keeps it from electing. */
  public List<ReplicaIncarnation> awaitedVoters() {
    return leader == null ? election.awaitedVoters() : List.of();
  }

  /** By the latest change in the log, committed or not. */
  public RaftConfiguration configuration() {
    return log.configuration();
  }

  public List<ReplicaIncarnation> otherVoters() {
    return replica.otherVoters();
  }

  /** Whether a change of members, or an admission, is not yet known to be committed. */
  public boolean isChangingMembers() {
    return configuration().index() > commitIndex();
  }

  public long commitIndex() {
    return replica.commitIndex();
  }

  public long lastCommittedTerm() {
    return log.termAt(commitIndex());
  }

  public long lastIndex() {
    return log.lastIndex();
  }

  public long lastTerm() {
    return log.lastTerm();
  }

  /** How many entries {@link #compact} would replace. */
  public long appliedSinceSnapshot() {
    return Math.max(0, appliedIndex - log.snapshot().index());
  }

  public List<LogEntry> uncommittedEntries() {
    return log.between(commitIndex(), lastIndex());
  }

  private void dispatch(RaftMessage message) {
    ReplicaIncarnation from = message.from();
    Standing standing = message.standing();
    switch (message.rpc()) {
      case AppendEntries request -> onRequest(message, follower -> follower.onAppend(request));
      case InstallSnapshot request -> onRequest(message, follower -> follower.onSnapshot(request));
      case AppendAccepted answer ->
          onAnswer(message, answer.round(), progress -> progress.onAccepted(answer));
      case AppendRejected answer ->
          onAnswer(message, answer.round(), progress -> progress.onRejected(answer));
      case RequestChunk answer ->
          onAnswer(message, answer.round(), progress -> progress.onChunkRequested(answer));
      case RequestPreVote request -> election.onRequestPreVote(from, request);
      case PreVote answer -> election.onPreVote(from, standing, answer);
      case RequestVote request -> election.onRequestVote(from, standing.tenure(), request);
      case Vote vote ->
          Optional.ofNullable(election.onVote(from, standing, vote)).ifPresent(this::lead);
      case TimeoutNow request -> {
        if (replica.isVoter() && log.compareWith(request.lastIndex(), request.lastTerm()) == 0) {
          forgetLeader();
          election.stand(term() + 1, false);
        }
      }
    }
  }

  /**
   * Whether a candidate would depose a live leader. A leader that itself asks for a later term has
   * restarted or stepped down, and is no longer taken to be alive.
   */
  private boolean isDisruptive(RaftMessage message) {
    RaftRpc rpc = message.rpc();
    if (!(rpc instanceof RequestPreVote
        || (rpc instanceof RequestVote request && request.sticky()))) {
      return false;
    }
    if (leader != null
        && (isLeaderSilent() || (message.from().equals(leader) && rpc.term() > term()))) {
      suspect(leader);
    }
    return leader != null;
  }

  /** A refused append names no request, since its sender may have won this term meanwhile. */
  private void refuse(RaftMessage message) {
    RaftRpc rpc = message.rpc();
    if (rpc instanceof AppendEntries || rpc instanceof InstallSnapshot) {
      replica.send(message.from(), new AppendRejected(term(), 0, 0, 0, 0));
    } else if (rpc instanceof RequestPreVote) {
      replica.send(message.from(), new PreVote(term(), false));
    } else if (rpc instanceof RequestVote) {
      replica.send(message.from(), new Vote(term(), false, message.standing().tenure()));
    }
  }

  private void onAnswer(RaftMessage message, long round, Consumer<Progress> update) {
    if (leading != null) {
      leading.onAnswer(message, round, update);
    }
  }

  private void onRequest(RaftMessage message, Consumer<Follower> handler) {
    Follower follower = follow(message.from());
    if (follower.isContradictedBy(message.rpc())) {
      check(
          new Term(term()).hasJumpedSince(new Term(lastCommittedTerm())),
          "a leader has every committed entry");
      isObsolete = true;
    } else {
      handler.accept(follower);
    }
  }

  private Follower follow(ReplicaIncarnation sender) {
    if (following == null) {
      following = new Follower(replica, sender);
    }
    check(leading == null && following.leader().equals(sender), "a term has one leader");
    if (leader == null) {
      leader = sender;
      election.onLeaderFound();
    }
    leaderHeardAtMillis = replica.now().silenceMillis();
    return following;
  }

  private void lead(Election.Victory victory) {
    election.onLeaderFound();
    leader = replica.self;
    leading = new Leader(replica, victory);
  }

  private boolean isLeaderSilent() {
    return replica.now().silenceMillis() - leaderHeardAtMillis >= RaftTimings.LEADER_TIMEOUT_MILLIS;
  }

  private void seekLeader() {
    forgetLeader();
    election.askForPreVotes();
  }

  private void forgetLeader() {
    leader = null;
    leading = null;
  }

  private Leader asLeader() {
    return requireNonNull(leading, "only a leader is asked this");
  }
}
