package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.raft.core.RaftRpc.PreVote;
import dev.keel.raft.core.RaftRpc.RequestPreVote;
import dev.keel.raft.core.RaftRpc.RequestVote;
import dev.keel.raft.core.RaftRpc.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does while it has no leader: it asks for pre-votes, stands, and votes.
 *
 * <p>A quorum that needs an empty disk may know nothing of the group's latest terms. So it elects a
 * leader only in a term that has {@link Term#afterJump jumped} beyond the candidate's log. The jump
 * is also how every later leader learns that writes may have been lost. A leader counts only the
 * disks that were empty at such an election. If it needs another, it loses its quorum, and the next
 * election jumps.
 */
final class Election {
  private static final long TIMEOUT_MILLIS = 150;
  private static final long TIMEOUT_SPREAD_MILLIS = 100;
  private static final int MAX_DOUBLINGS = 4;

  /** A disk that was stuck for a while says little of the others. */
  private static final long LONGEST_FLUSH_WAIT_MILLIS = 8_000;

  private static final long PRESENCE_MILLIS = 4 * RaftTimings.LEADER_TIMEOUT_MILLIS;

  /**
   * A won election.
   *
   * @param roundTripMillis how long the votes took, and so how long the first answers may take
   * @param emptyVoters those that the leader may count as empty
   */
  record Victory(long roundTripMillis, List<ReplicaIncarnation> emptyVoters) {}

  private record Presence(Standing standing, long atMillis) {}

  private final ReplicaState replica;
  private final RaftLog log;
  private final RandomGenerator random;
  private final ElectionPriority priority;
  private final Map<ReplicaIncarnation, Presence> present = new HashMap<>();
  private @Nullable Tally preVotes;

  /** It outlasts the election's timeout, so a vote counts however late a slow disk sends it. */
  private @Nullable Tally votes;

  private int candidaciesInARow;
  private long stoodAtMillis;
  private long timeoutAtMillis;

  /**
   * Until then the candidate that has this replica's vote may be winning, so no rival is helped.
   */
  private long loyalUntilMillis;

  Election(ReplicaState replica, RandomGenerator random) {
    this.replica = replica;
    this.log = replica.log;
    this.random = random;
    this.priority = new ElectionPriority(replica);
  }

  RaftNode.Role role() {
    if (votes != null) {
      return RaftNode.Role.CANDIDATE;
    }
    return preVotes != null ? RaftNode.Role.PRE_CANDIDATE : RaftNode.Role.FOLLOWER;
  }

  void giveHeadStart() {
    priority.giveHeadStart();
  }

  void onLeaderFound() {
    preVotes = null;
    votes = null;
    candidaciesInARow = 0;
    timeoutAtMillis = 0;
    loyalUntilMillis = 0;
    present.clear();
    priority.onLeaderFound();
  }

  void onNewTerm() {
    preVotes = null;
    votes = null;
    loyalUntilMillis = 0;
    priority.onNewTerm();
    restartTimer(0);
  }

  /** Says whether it has asked for pre-votes. */
  boolean tick() {
    return nowMillis() >= timeoutAtMillis && replica.writes.isEmpty() && askForPreVotes();
  }

  void reachable(ReplicaIncarnation peer) {
    priority.reachable(peer);
    if (!awaitsOutcome()) {
      askForPreVotes();
    }
  }

  /** Says whether it has asked, which only a voter that yields to no other does. */
  boolean askForPreVotes() {
    if (!replica.isVoter() || priority.isYielding()) {
      return false;
    }
    preVotes = new Tally(replica);
    restartTimer(0);
    broadcast(new RequestPreVote(replica.term() + 1, log.lastIndex(), log.lastTerm()));
    return true;
  }

  void onRequestPreVote(ReplicaIncarnation rival, RequestPreVote request) {
    if (replica.isVoter()
        && !awaitsOutcome()
        && priority.contest(rival, request)
        && askForPreVotes()) {
      return;
    }
    boolean granted =
        request.term() > replica.term()
            && acceptsLog(request.lastIndex(), request.lastTerm())
            && (nowMillis() >= loyalUntilMillis || rival.equals(replica.votedFor()));
    replica.sendAfterFlush(rival, new PreVote(granted ? request.term() : replica.term(), granted));
  }

  void onPreVote(ReplicaIncarnation voter, Standing standing, PreVote answer) {
    present.put(voter, new Presence(standing, nowMillis()));
    if (preVotes != null
        && answer.granted()
        && answer.term() == replica.term() + 1
        && !priority.isYielding()) {
      preVotes.add(voter, standing);
      switch (preVotes.outcome()) {
        case OPEN -> {}
        case WON -> stand(answer.term(), true);
        case WON_WITH_EMPTY_DISK -> stand(Math.max(answer.term(), termAfterJump()), true);
      }
    }
  }

  void onRequestVote(ReplicaIncarnation candidate, Tenure tenure, RequestVote request) {
    boolean granted =
        acceptsLog(request.lastIndex(), request.lastTerm()) && replica.voteFor(candidate, tenure);
    if (granted) {
      preVotes = null;
      stayLoyal(flushMillis -> RaftTimings.LEADER_TIMEOUT_MILLIS);
    }
    replica.sendAfterFlush(candidate, new Vote(replica.term(), granted, tenure));
  }

  /** Takes a vote of this term. Null, unless that wins the election. */
  @Nullable Victory onVote(ReplicaIncarnation voter, Standing standing, Vote vote) {
    if (votes == null || !vote.granted() || !vote.candidateTenure().equals(replica.tenure)) {
      return null;
    }
    votes.add(voter, standing);
    long tookMillis = Math.min(nowMillis() - stoodAtMillis, TIMEOUT_MILLIS << MAX_DOUBLINGS);
    return switch (votes.outcome()) {
      case OPEN -> null;
      case WON -> new Victory(tookMillis, List.of());
      case WON_WITH_EMPTY_DISK -> {
        if (replica.term() >= termAfterJump()) {
          yield new Victory(
              tookMillis,
              replica.otherVoters().stream().filter(replica.peers::countsAsEmpty).toList());
        }
        stand(termAfterJump(), true);
        yield null;
      }
    };
  }

  /** A vote takes two flushes, so on slow disks no fixed timeout is long enough, and it doubles. */
  void stand(long term, boolean sticky) {
    replica.enterTerm(term);
    onNewTerm();
    replica.voteFor(replica.self, replica.tenure);
    votes = new Tally(replica);
    stoodAtMillis = nowMillis();
    candidaciesInARow = Math.min(candidaciesInARow + 1, MAX_DOUBLINGS);
    restartTimer(candidaciesInARow);
    // A voter's disk may be as slow as this one.
    stayLoyal(flushMillis -> Math.min(2 * flushMillis, LONGEST_FLUSH_WAIT_MILLIS));
    broadcast(new RequestVote(term, log.lastIndex(), log.lastTerm(), sticky));
  }

  /** See {@link RaftNode#awaitedVoters}. */
  List<ReplicaIncarnation> awaitedVoters() {
    Tally answering = new Tally(replica);
    for (ReplicaIncarnation voter : replica.otherVoters()) {
      Presence last = present.get(voter);
      if (last != null && nowMillis() - last.atMillis() < PRESENCE_MILLIS) {
        answering.add(voter, last.standing());
      }
    }
    return answering.awaited();
  }

  /**
   * Until the vote that was just given is flushed, and for a time that may depend on that flush.
   */
  private void stayLoyal(LongUnaryOperator millisAfterFlush) {
    long term = replica.term();
    long sinceMillis = nowMillis();
    loyalUntilMillis = Long.MAX_VALUE;
    replica.writes.afterFlush(
        () -> {
          if (replica.term() == term && loyalUntilMillis == Long.MAX_VALUE) {
            loyalUntilMillis =
                nowMillis() + millisAfterFlush.applyAsLong(nowMillis() - sinceMillis);
            timeoutAtMillis = Math.max(timeoutAtMillis, loyalUntilMillis);
          }
        });
  }

  /**
   * A learner may be the last holder of entries that went with an empty disk. It cannot stand, so
   * its refusal would leave the group without a leader for ever. Its vote endangers nothing that a
   * voter holds: a candidate that asks for it with an older log is in a joint configuration, and
   * needs a quorum of the old voters too.
   */
  private boolean acceptsLog(long lastIndex, long lastTerm) {
    RaftConfiguration configuration = log.configuration();
    return log.compareWith(lastIndex, lastTerm) <= 0
        || (configuration.learners().contains(replica.self)
            && configuration.voters().stream().anyMatch(replica.peers::countsAsEmpty));
  }

  /** Whether it has voted, for itself or another, in an election that has not timed out. */
  private boolean awaitsOutcome() {
    return nowMillis() < loyalUntilMillis || (votes != null && preVotes == null);
  }

  private long termAfterJump() {
    return new Term(log.lastTerm()).afterJump().value();
  }

  private void restartTimer(int doublings) {
    timeoutAtMillis =
        nowMillis() + ((TIMEOUT_MILLIS + random.nextLong(TIMEOUT_SPREAD_MILLIS)) << doublings);
  }

  private void broadcast(RaftRpc request) {
    replica.otherVoters().forEach(voter -> replica.sendAfterFlush(voter, request));
  }

  private long nowMillis() {
    return replica.now().millis();
  }
}
