package dev.keel.broker.raft.node;

import dev.keel.broker.limits.RaftTimings;
import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.HashMap;
import java.util.Map;

/**
 * Drops redundant empty AppendEntries requests. MicroRaft sends one to each follower whenever an
 * entry commits, and again on every heartbeat. A follower that has just been sent any request knows
 * that its leader is alive, and can learn the commit index from the next.
 *
 * <p>It only drops messages, so it cannot make anything unsafe.
 */
public final class EmptyAppendFilter {
  private static final long FRESH_MILLIS = RaftTimings.HEARTBEAT_MILLIS / 2;

  private static final class LastSent {
    int term;
    long round;
    long millis;
  }

  private final PauseExcludingClock clock;
  private final Map<DiskId, LastSent> sent = new HashMap<>();

  public EmptyAppendFilter(PauseExcludingClock clock) {
    this.clock = clock;
  }

  public boolean allowsOutbound(ReplicaIncarnation to, RaftRpc message) {
    if (!(message instanceof RaftRpc.AppendEntries append)) {
      return true;
    }
    LastSent last = sent.computeIfAbsent(to.disk(), unused -> new LastSent());
    if (append.flow() == 0
        && append.entries().isEmpty()
        && append.term() == last.term
        && append.round() <= last.round
        && clock.millis() - last.millis < FRESH_MILLIS) {
      return false;
    }
    last.term = append.term();
    last.round = append.round();
    last.millis = clock.millis();
    return true;
  }
}
