package dev.keel.common;

/** Why an operation failed, and whether it may have taken effect all the same. */
public final class KeelException extends RuntimeException {
  private final ErrorCode code;
  private final Outcome outcome;

  public KeelException(ErrorCode code, Outcome outcome, String message) {
    super(message);
    this.code = code;
    this.outcome = outcome;
  }

  public static KeelException refused(ErrorCode code, String message) {
    return new KeelException(code, Outcome.REFUSED, message);
  }

  public ErrorCode code() {
    return code;
  }

  public Outcome outcome() {
    return outcome;
  }
}
