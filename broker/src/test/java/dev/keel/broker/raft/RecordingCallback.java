package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import org.jspecify.annotations.Nullable;

/** A callback that records its result for a test. */
final class RecordingCallback<T> implements Callback<T> {
  private @Nullable Result<T> result;

  @Override
  public void complete(Result<T> given) {
    check(result == null, "a callback runs once");
    result = given;
  }

  boolean isGiven() {
    return result != null;
  }

  boolean isOk() {
    return result instanceof Result.Ok<T>;
  }

  T value() {
    if (result instanceof Result.Ok<T>(T value)) {
      return value;
    }
    throw new AssertionError("Expected a value, but got " + result);
  }

  Failure failure() {
    if (result instanceof Result.Failed<T>(Failure failure)) {
      return failure;
    }
    throw new AssertionError("Expected a failure, but got " + result);
  }
}
