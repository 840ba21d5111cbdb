package dev.keel.lab.checker;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The caller, the start and end times in nanoseconds, and the outcome of one call.
 *
 * @param client one producer, one uninterrupted reader, or one session of a member in its group
 * @param host where the client runs, by which the log of faults names it
 * @param failure null if it was ok
 */
public record CallRecord(
    String client, String host, long invoked, long returned, @Nullable Failure failure) {
  /** The host of a client of which nothing is said. */
  public static final String ANYWHERE = "";

  public CallRecord(String client, long invoked, long returned, @Nullable Failure failure) {
    this(client, ANYWHERE, invoked, returned, failure);
  }

  /** The same call, put down to another client. */
  public CallRecord by(String other) {
    return new CallRecord(other, host, invoked, returned, failure);
  }

  public boolean isOk() {
    return failure == null;
  }

  public boolean isRefused() {
    return failure != null && failure.isRefusal();
  }

  public boolean isUnknown() {
    return failure != null && !failure.isRefusal();
  }

  /** Whether it got no answer to its question, not even a no. */
  boolean isUnserved() {
    return failure != null
        && !failedWith(ErrorCode.NOT_OWNER)
        && (failure.isTransient() || !failure.isRefusal());
  }

  boolean isStale() {
    return failedWith(ErrorCode.STALE_TERM) || failedWith(ErrorCode.STALE_GENERATION);
  }

  boolean failedWith(ErrorCode code) {
    return failure != null && failure.code() == code;
  }

  boolean overlaps(long from, long to) {
    return invoked <= to && from <= returned;
  }

  /** Whether this was ok before the other began. What is unknown may yet take effect. */
  boolean precedes(CallRecord other) {
    return isOk() && returned < other.invoked;
  }

  @Override
  public String toString() {
    String outcome = failure == null ? "ok" : failure.outcome() + " " + failure.code();
    return client + " " + invoked + ".." + returned + " " + outcome;
  }
}
