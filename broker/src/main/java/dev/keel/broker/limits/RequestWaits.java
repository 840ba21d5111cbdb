package dev.keel.broker.limits;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.wire.RequestTimeouts;
import java.time.Duration;

/**
 * The longest that a request waits at each stage inside a broker. The waits along a path must end
 * before the caller's timeout, so that the caller gets a refusal and not an unknown outcome.
 */
public final class RequestWaits {
  /** For a turn of the control loop. */
  public static final Duration CONTROL_QUEUE = Duration.ofSeconds(2);

  /** For the vnode to have a leader, each time. */
  public static final Duration LEADER = Duration.ofMillis(250);

  /** How often a request waits for a leader before it is redirected. */
  public static final int MAX_LEADER_WAITS = 3;

  /** How often a look-up waits for a leader while the only one is in a minority. */
  public static final int MAX_MINORITY_WAITS = 12;

  /** For earlier requests that ask every writer of the same topic. */
  public static final Duration FAN_OUT_QUEUE = Duration.ofSeconds(1);

  /** For a segment to be sealed. */
  public static final Duration SEAL = Duration.ofSeconds(1);

  /** For a topic's vnode to revoke a group's permits. */
  public static final Duration PERMIT_REVOCATION = Duration.ofSeconds(4);

  /** For a topic's vnode to answer a coordinator. */
  public static final Duration TOPIC_LAYOUT = Duration.ofSeconds(4);

  /** For a turn of the data loop. */
  public static final Duration DATA_QUEUE = Duration.ofMillis(500);

  /** For overloaded storage to admit an append. */
  public static final Duration APPEND_QUEUE = Duration.ofSeconds(1);

  /** For the rate limit on reads by replicas that are being repaired. */
  public static final Duration REPAIR_READ_QUEUE = Duration.ofSeconds(4);

  static {
    Duration untilLeader = CONTROL_QUEUE.plus(LEADER.multipliedBy(MAX_LEADER_WAITS));
    checkWithin(RequestTimeouts.CLIENT_REQUEST, untilLeader.plus(FAN_OUT_QUEUE).plus(SEAL));
    checkWithin(RequestTimeouts.CLIENT_REQUEST, untilLeader.plus(PERMIT_REVOCATION));
    checkWithin(RequestTimeouts.CLIENT_REQUEST, untilLeader.plus(TOPIC_LAYOUT));
    checkWithin(RequestTimeouts.CLIENT_REQUEST, DATA_QUEUE.plus(APPEND_QUEUE));
    checkWithin(RequestTimeouts.CLIENT_REQUEST, DATA_QUEUE.plus(untilLeader));
    checkWithin(
        RequestTimeouts.CLIENT_REQUEST,
        CONTROL_QUEUE.plus(LEADER.multipliedBy(MAX_MINORITY_WAITS)));
    checkWithin(RequestTimeouts.CALL, DATA_QUEUE.plus(REPAIR_READ_QUEUE));
    checkWithin(PERMIT_REVOCATION, untilLeader);
    checkWithin(TOPIC_LAYOUT, untilLeader.plus(FAN_OUT_QUEUE));
  }

  private RequestWaits() {}

  private static void checkWithin(Duration timeout, Duration waits) {
    check(
        waits.compareTo(timeout) < 0, "waits of " + waits + " end within a timeout of " + timeout);
  }
}
