package dev.keel.client.internal.session;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A callback whose application may have stopped waiting for the result. */
public interface CancellableCallback<T> extends Callback<T> {
  /**
   * Whether the application has cancelled its future or timed it out, and so will never see the
   * answer. Another thread may do that at any moment, so "no" is final only after {@link
   * #complete}.
   */
  boolean isCancelled();

  /** A callback that is never cancelled. */
  static <T> CancellableCallback<T> of(Callback<T> done) {
    return of(done, () -> false);
  }

  /** A callback that converts its result with {@code maker}, and then completes this one. */
  default <U> CancellableCallback<U> mapFrom(Function<U, T> maker) {
    return of(result -> complete(result.map(maker)), this::isCancelled);
  }

  private static <T> CancellableCallback<T> of(Callback<T> done, BooleanSupplier cancelled) {
    return new CancellableCallback<>() {
      @Override
      public void complete(Result<T> result) {
        done.complete(result);
      }

      @Override
      public boolean isCancelled() {
        return cancelled.getAsBoolean();
      }
    };
  }
}
