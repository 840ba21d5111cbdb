package dev.keel.protocol.result;

/** A {@link Failure}, thrown. */
public final class KeelException extends RuntimeException {
  private final Failure failure;

  public KeelException(Failure failure) {
    super(failure.message());
    this.failure = failure;
  }

  public static KeelException refused(ErrorCode code, String message) {
    return new KeelException(Failure.refused(code, message));
  }

  public Failure failure() {
    return failure;
  }

  public ErrorCode code() {
    return failure.code();
  }

  public Outcome outcome() {
    return failure.outcome();
  }
}
