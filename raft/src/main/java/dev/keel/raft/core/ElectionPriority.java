package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.HashSet;
import java.util.Set;

/**
 * Avoids split votes by choosing who goes first when several replicas ask for pre-votes together,
 * as they do when the leader's connections close. The longer log has priority, and then the
 * preferred leader.
 *
 * <p>It only delays pre-votes, so it cannot make an election unsafe. It acts once for each rival
 * and election, and then leaves things to random timeouts, so a preferred candidate that cannot win
 * delays nobody for long.
 */
final class ElectionPriority {
  private static final long YIELD_MILLIS = 200;
  private static final long HEAD_START_MILLIS = 1_000;

  private final ReplicaState replica;
  private final Set<ReplicaIncarnation> rivalsSeen = new HashSet<>();
  private final Set<ReplicaIncarnation> awaitedSinceStart = new HashSet<>();
  private long yieldUntilMillis;
  private long headStartUntilMillis;

  ElectionPriority(ReplicaState replica) {
    this.replica = replica;
  }

  void giveHeadStart() {
    awaitedSinceStart.addAll(replica.otherVoters());
    headStartUntilMillis = replica.now().millis() + HEAD_START_MILLIS;
  }

  /** The preferred replica's head start counts from when an election first became possible. */
  void reachable(ReplicaIncarnation peer) {
    rivalsSeen.remove(peer);
    if (awaitedSinceStart.remove(peer)) {
      headStartUntilMillis = replica.now().millis() + HEAD_START_MILLIS;
    }
  }

  void onNewTerm() {
    rivalsSeen.clear();
  }

  void onLeaderFound() {
    rivalsSeen.clear();
    yieldUntilMillis = 0;
    endHeadStart();
  }

  boolean isYielding() {
    return replica.now().millis() < Math.max(yieldUntilMillis, headStartUntilMillis);
  }

  /**
   * Says whether this replica goes before a rival that asks for a pre-vote. If not, it may yield.
   */
  boolean contest(ReplicaIncarnation rival, RaftRpc.RequestPreVote request) {
    if (!rivalsSeen.add(rival)) {
      return false;
    }
    int order = replica.log.compareWith(request.lastIndex(), request.lastTerm());
    if (order > 0 || (order == 0 && replica.peers.ranksAbove(rival))) {
      endHeadStart();
      return true;
    }
    yieldUntilMillis = replica.now().millis() + YIELD_MILLIS;
    return false;
  }

  private void endHeadStart() {
    awaitedSinceStart.clear();
    headStartUntilMillis = 0;
  }
}
