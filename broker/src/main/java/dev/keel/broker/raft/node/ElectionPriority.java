package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.message.RaftRpc.AskPreVote;
import dev.keel.broker.raft.message.RaftRpc.PreVote;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import io.microraft.model.log.BaseLogEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides who goes first when several replicas look for a leader at the same moment, as they do
 * when its connections close. The longer log goes first, and then the replica that should lead.
 *
 * <p>It works only by dropping pre-vote messages, so it cannot make an election unsafe. It has its
 * say once for each rival and vacancy, and then leaves things to Raft's random timeouts, so a
 * favourite that cannot win holds nobody up for long.
 */
public final class ElectionPriority {
  private static final long GIVE_WAY_MILLIS = 200;
  private static final long HEAD_START_MILLIS = 1_000;

  private final ReplicaSetView replicaSetView;
  private final PauseExcludingClock clock;
  private final MicroRaftNode node;
  private final Set<ReplicaIncarnation> rivalsMet = new HashSet<>();
  private final Set<ReplicaIncarnation> awaitedSinceStart = new HashSet<>();
  private Term termOfRivals = Term.NONE;
  private long givingWayUntilMillis;
  private long headStartUntilMillis;

  public ElectionPriority(
      ReplicaSetView replicaSetView, PauseExcludingClock clock, MicroRaftNode node) {
    this.replicaSetView = replicaSetView;
    this.clock = clock;
    this.node = node;
    List<ReplicaIncarnation> hosts = replicaSetView.replicaSet().hosts();
    if (!hosts.getFirst().equals(replicaSetView.self())) {
      awaitedSinceStart.addAll(hosts);
      headStartUntilMillis = clock.millis() + HEAD_START_MILLIS;
    }
  }

  /** The preferred replica's head start counts from when an election first became possible. */
  public void reachable(ReplicaIncarnation peer) {
    rivalsMet.remove(peer);
    if (awaitedSinceStart.remove(peer)) {
      headStartUntilMillis = clock.millis() + HEAD_START_MILLIS;
    }
  }

  public void leaderFound() {
    rivalsMet.clear();
    givingWayUntilMillis = 0;
    endHeadStart();
  }

  public boolean letsOut(RaftRpc message) {
    return !(message instanceof AskPreVote) || mayCampaign();
  }

  public boolean letsIn(ReplicaIncarnation from, RaftRpc message) {
    return switch (message) {
      case AskPreVote request -> meet(from, request);
      case PreVote answer -> !answer.granted() || mayCampaign();
      default -> true;
    };
  }

  private boolean meet(ReplicaIncarnation rival, AskPreVote request) {
    if (request.term() > node.term().value()) {
      // If this is the leader, it has restarted or stepped down.
      node.suspect(rival.disk());
    }
    if (!node.term().equals(termOfRivals)) {
      termOfRivals = node.term();
      rivalsMet.clear();
    }
    if (!node.isLeaderlessFollower() || !rivalsMet.add(rival)) {
      return true;
    }
    if (!goesBefore(rival, request)) {
      givingWayUntilMillis = clock.millis() + GIVE_WAY_MILLIS;
      return true;
    }
    // The rival may have refused us while it still trusted the old leader, so ask again.
    endHeadStart();
    node.reachable(rival);
    return false;
  }

  private boolean goesBefore(ReplicaIncarnation rival, AskPreVote request) {
    BaseLogEntry last = node.lastEntry();
    if (last.getTerm() != request.lastTerm()) {
      return last.getTerm() > request.lastTerm();
    }
    if (last.getIndex() != request.lastIndex()) {
      return last.getIndex() > request.lastIndex();
    }
    return replicaSetView.ranksAbove(rival);
  }

  private boolean mayCampaign() {
    return node.isVoter() && clock.millis() >= Math.max(givingWayUntilMillis, headStartUntilMillis);
  }

  private void endHeadStart() {
    awaitedSinceStart.clear();
    headStartUntilMillis = 0;
  }
}
