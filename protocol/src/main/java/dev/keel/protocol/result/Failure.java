package dev.keel.protocol.result;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.VnodeId;
import org.jspecify.annotations.Nullable;

/**
 * Why an operation failed, and whether it may have taken effect all the same.
 *
 * @param message one plain sentence for a person
 * @param redirect where to try next, with {@link ErrorCode#NOT_LEADER}; or, at the end of a stream,
 *     the coordinator that refused it
 */
public record Failure(
    ErrorCode code, Outcome outcome, String message, @Nullable LeaderHint redirect) {
  public static final Failure MINORITY =
      refused(
          ErrorCode.MINORITY,
          "The broker can reach fewer than half of the cluster's brokers: try the others, or check the network.");

  /** Why a first poll got nothing, if that was no outage. */
  public static final Failure POLL_OVER_QUOTA =
      refused(
          ErrorCode.UNAVAILABLE,
          "The records are waiting for the access token's quota: poll again.");

  /** The one reason for not being ready that only a restart may mend. */
  public static final Failure STUCK =
      refused(ErrorCode.UNAVAILABLE, "One of this broker's threads is stuck: restart the broker.");

  public static final Failure FENCED =
      refused(
          ErrorCode.UNAVAILABLE,
          "A vnode has been recovered without the calling broker, which must register again.");

  public static final Failure STRANGER =
      refused(
          ErrorCode.UNAVAILABLE,
          "The calling broker is not in this one's map: it has just joined, or a restore has left it out.");

  public static Failure refused(ErrorCode code, String message) {
    return new Failure(code, Outcome.REFUSED, message, null);
  }

  public static Failure unknown(ErrorCode code, String message) {
    return new Failure(code, Outcome.UNKNOWN, message, null);
  }

  public static Failure notLeader(@Nullable LeaderHint redirect) {
    return new Failure(
        ErrorCode.NOT_LEADER, Outcome.REFUSED, "This broker does not lead that vnode.", redirect);
  }

  public static Failure of(KeelException thrown) {
    return new Failure(thrown.code(), thrown.outcome(), requireNonNull(thrown.getMessage()), null);
  }

  /** The failure as an application sees it, without the redirect. */
  public KeelException toException() {
    return new KeelException(code, outcome, message);
  }

  public boolean isRefusal() {
    return outcome == Outcome.REFUSED;
  }

  /** Whether the same request may succeed later, or at another broker. */
  public boolean isTransient() {
    return switch (code) {
      case UNAVAILABLE, OVERLOADED, NOT_LEADER, MOVED, OUT_OF_ORDER, MINORITY, DISK_FULL -> true;
      default -> false;
    };
  }

  public boolean isAccessDenied() {
    return code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN;
  }

  /** Whether a request for this vnode reached a broker whose ring gives it to another. */
  public boolean redirectsFrom(VnodeId vnode) {
    return code == ErrorCode.NOT_LEADER && redirect != null && !redirect.vnode().equals(vnode);
  }

  public Failure withCoordinator(LeaderHint coordinator) {
    return new Failure(code, outcome, message, coordinator);
  }

  public Failure withOutcome(Outcome other) {
    return new Failure(code, other, message, redirect);
  }
}
