package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;

/** Keel's failures as a gateway's callers see them. */
public final class RemoteFailures {
  private RemoteFailures() {}

  /** Some codes tell a library what to do next, and would mean nothing to its caller. */
  public static Failure of(Failure failure) {
    return switch (failure.code()) {
      case NOT_LEADER, MOVED, OUT_OF_ORDER, CLOSED ->
          new Failure(
              ErrorCode.UNAVAILABLE,
              failure.outcome(),
              "No broker could serve the request just now: try again.",
              null);
      default -> failure;
    };
  }
}
