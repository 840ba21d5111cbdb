package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import java.util.HashMap;
import java.util.Map;

/**
 * Leaves out the appends that a follower has no need of. MicroRaft sends an empty one to each
 * follower whenever an entry commits, and again on every heartbeat. One that has just been sent
 * anything knows that its leader lives, and can learn the commit index from the next.
 *
 * <p>It only drops messages, so it cannot make anything unsafe.
 */
final class Reminders {
  private static final long FRESH_MILLIS = Node.HEARTBEAT_MILLIS / 2;

  private static final class LastSent {
    int term;
    long round;
    long millis;
  }

  private final AwakeClock clock;
  private final Map<DiskId, LastSent> sent = new HashMap<>();

  Reminders(AwakeClock clock) {
    this.clock = clock;
  }

  boolean letsOut(Tenure to, Message message) {
    if (!(message instanceof Message.Append append)) {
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
