package dev.keel.protocol.result;

import dev.keel.common.ErrorCode;
import java.util.function.Function;

/** A value or a failure. */
public sealed interface Result<T> {
  record Ok<T>(T value) implements Result<T> {}

  record Failed<T>(Failure failure) implements Result<T> {}

  static <T> Result<T> ok(T value) {
    return new Ok<>(value);
  }

  static <T> Result<T> failed(Failure failure) {
    return new Failed<>(failure);
  }

  static <T> Result<T> refused(ErrorCode code, String message) {
    return new Failed<>(Failure.refused(code, message));
  }

  /** Goes on with the value, or passes the failure along. */
  default <U> Result<U> then(Function<T, Result<U>> next) {
    return switch (this) {
      case Ok<T>(var value) -> next.apply(value);
      case Failed<T>(var failure) -> failed(failure);
    };
  }

  default <U> Result<U> map(Function<T, U> change) {
    return then(value -> ok(change.apply(value)));
  }
}
