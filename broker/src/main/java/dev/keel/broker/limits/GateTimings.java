package dev.keel.broker.limits;

import static dev.keel.protocol.Invariant.check;

import dev.keel.raft.core.RaftTimings;
import java.time.Duration;

/** How long the gate waits for a coordinator, before the member is told to try again by itself. */
public final class GateTimings {
  /** The timeout of one request to confirm fetches. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  /** The pause before asking again about a group that is being rebalanced. */
  public static final Duration RETRY_DELAY = Duration.ofMillis(25);

  /** How often one batch is asked about while its group is being rebalanced. */
  public static final int MAX_ATTEMPTS = 40;

  static {
    check(
        REQUEST_TIMEOUT.toMillis() >= 2 * RaftTimings.LEADER_TIMEOUT_MILLIS,
        "a request outlasts the detection of a failed coordinator and the election that follows");
    check(
        RETRY_DELAY.multipliedBy(MAX_ATTEMPTS).compareTo(REQUEST_TIMEOUT) >= 0,
        "the gate waits as long for a rebalance as for an election");
  }

  private GateTimings() {}
}
