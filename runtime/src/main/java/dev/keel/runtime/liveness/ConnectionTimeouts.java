package dev.keel.runtime.liveness;

import static dev.keel.protocol.Invariant.check;

import java.time.Duration;

/**
 * The timeouts of one connection, in ticks of its own loop. Missed ticks are not made up, so a
 * process that was itself paused or overloaded does not blame its peers.
 *
 * @param ping the silence after which a peer that owes a frame is pinged
 * @param late the silence after which a watcher reports the peer unresponsive
 * @param giveUp the silence after which the connection is closed, on its own evidence alone
 * @param giveUpSuspected how long a ping may go unanswered once a watcher has reported the peer
 */
public record ConnectionTimeouts(
    Duration tick, int ping, int late, int giveUp, int giveUpSuspected) {
  /** A wrong suspicion costs only a seal or an election, so brokers are quick to suspect. */
  public static final ConnectionTimeouts BROKER =
      new ConnectionTimeouts(Duration.ofMillis(50), 3, 7, 12, 4);

  /** Clients are many, so they ping less often. */
  public static final ConnectionTimeouts CLIENT =
      new ConnectionTimeouts(Duration.ofMillis(100), 4, 6, 9, 3);

  public ConnectionTimeouts {
    check(ping < late && late < giveUp, "a peer is pinged, then reported, and only then given up");
    check(ping + giveUpSuspected < giveUp, "a watcher's report shortens the wait");
  }

  public long ticksIn(Duration duration) {
    // Every connection asks at every tick, and Duration.dividedBy goes through BigDecimal.
    return duration.toNanos() / tick.toNanos();
  }
}
