package dev.keel.protocol.result;

import dev.keel.common.ErrorCode;
import java.util.function.Consumer;

/**
 * Receives the result of an asynchronous operation, once, on the loop that began it. Protocol logic
 * uses this and not futures, because a future would swallow the exception of a broken invariant.
 */
@FunctionalInterface
public interface Callback<T> {
  void complete(Result<T> result);

  static <T> Callback<T> of(Consumer<T> onValue, Consumer<Failure> onFailure) {
    return result -> {
      switch (result) {
        case Result.Ok<T>(var value) -> onValue.accept(value);
        case Result.Failed<T>(var failure) -> onFailure.accept(failure);
      }
    };
  }

  /** For work that is tried again by other means if it fails. */
  static <T> Callback<T> ignore() {
    return result -> {};
  }

  default void ok(T value) {
    complete(Result.ok(value));
  }

  default void fail(Failure failure) {
    complete(Result.failed(failure));
  }

  default void refuse(ErrorCode code, String message) {
    fail(Failure.refused(code, message));
  }

  /**
   * A callback for a step that runs before this one: it hands the step's value to {@code next}, and
   * delegates the step's failure to this callback.
   */
  default <U> Callback<U> delegateFailure(Consumer<U> next) {
    return of(next, this::fail);
  }
}
