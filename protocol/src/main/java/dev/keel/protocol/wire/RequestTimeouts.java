package dev.keel.protocol.wire;

import static dev.keel.protocol.Invariant.check;

import java.time.Duration;

/** How long callers wait for a reply. A broker must answer or refuse within these. */
public final class RequestTimeouts {
  /** One call on one connection. */
  public static final Duration CALL = Duration.ofSeconds(10);

  /** One request of the client library, with all its retries. */
  public static final Duration CLIENT_REQUEST = Duration.ofSeconds(9);

  static {
    check(
        CLIENT_REQUEST.compareTo(CALL) < 0,
        "a client's request times out before a call of its own does");
  }

  private RequestTimeouts() {}
}
