package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.message.RaftRpc.PreVote;
import dev.keel.broker.raft.message.RaftRpc.RequestPreVote;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import io.microraft.model.log.BaseLogEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Avoids split votes by choosing which candidate goes first when several replicas start a pre-vote
 * together, as they do when the leader's connections close. The longer log has priority, and then
 * the preferred leader.
 *
 * <p>It works only by dropping pre-vote messages, so it cannot make an election unsafe. It acts
 * once for each other candidate and election, and then leaves things to Raft's random timeouts, so
 * a preferred candidate that cannot win delays nobody for long.
 */
public final class ElectionPriority {
  private static final long YIELD_MILLIS = 200;
  private static final long HEAD_START_MILLIS = 1_000;

  private final ReplicaSetView replicaSetView;
  private final PauseExcludingClock clock;
  private final MicroRaftNode node;
  private final Set<ReplicaIncarnation> candidatesSeen = new HashSet<>();
  private final Set<ReplicaIncarnation> awaitedSinceStart = new HashSet<>();
  private Term termOfCandidates = Term.NONE;
  private long yieldUntilMillis;
  private long headStartUntilMillis;

  public ElectionPriority(
      ReplicaSetView replicaSetView, PauseExcludingClock clock, MicroRaftNode node) {
    this.replicaSetView = replicaSetView;
    this.clock = clock;
    this.node = node;
    List<ReplicaIncarnation> hosts = replicaSetView.replicaSet().hosts();
    // Clients are waiting for a seeded group, so it does not wait for a replica that may be down.
    if (!hosts.getFirst().equals(replicaSetView.self())
        && !SeededRaftLog.endsAtSeed(node.lastEntry())) {
      awaitedSinceStart.addAll(hosts);
      headStartUntilMillis = clock.millis() + HEAD_START_MILLIS;
    }
  }

  /** The preferred replica's head start counts from when an election first became possible. */
  public void reachable(ReplicaIncarnation peer) {
    candidatesSeen.remove(peer);
    if (awaitedSinceStart.remove(peer)) {
      headStartUntilMillis = clock.millis() + HEAD_START_MILLIS;
    }
  }

  public void leaderFound() {
    candidatesSeen.clear();
    yieldUntilMillis = 0;
    endHeadStart();
  }

  public boolean allowsOutbound(RaftRpc message) {
    return !(message instanceof RequestPreVote) || mayCampaign();
  }

  public boolean allowsInbound(ReplicaIncarnation from, RaftRpc message) {
    return switch (message) {
      case RequestPreVote request -> onPreVoteRequest(from, request);
      case PreVote answer -> !answer.granted() || mayCampaign();
      default -> true;
    };
  }

  private boolean onPreVoteRequest(ReplicaIncarnation candidate, RequestPreVote request) {
    if (request.term() > node.term().value()) {
      // If this is the leader, it has restarted or stepped down.
      node.suspect(candidate.disk());
    }
    if (!node.term().equals(termOfCandidates)) {
      termOfCandidates = node.term();
      candidatesSeen.clear();
    }
    if (!node.seeksElection() || !candidatesSeen.add(candidate)) {
      return true;
    }
    if (!hasPriorityOver(candidate, request)) {
      yieldUntilMillis = clock.millis() + YIELD_MILLIS;
      return true;
    }
    // The candidate may have refused our pre-vote while it still trusted the old leader, so ask
    // again.
    endHeadStart();
    node.reachable(candidate);
    return false;
  }

  private boolean hasPriorityOver(ReplicaIncarnation candidate, RequestPreVote request) {
    BaseLogEntry last = node.lastEntry();
    if (last.getTerm() != request.lastTerm()) {
      return last.getTerm() > request.lastTerm();
    }
    if (last.getIndex() != request.lastIndex()) {
      return last.getIndex() > request.lastIndex();
    }
    return replicaSetView.ranksAbove(candidate);
  }

  private boolean mayCampaign() {
    return node.isVoter() && clock.millis() >= Math.max(yieldUntilMillis, headStartUntilMillis);
  }

  private void endHeadStart() {
    awaitedSinceStart.clear();
    headStartUntilMillis = 0;
  }
}
