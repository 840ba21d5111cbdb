package dev.keel.client.internal.session;

import dev.keel.protocol.result.Result;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Completes an application's future from the loop, and notices if the application cancelled it
 * first.
 */
public final class FutureCallback<T> implements CancellableCallback<T> {
  private final CompletableFuture<T> future;
  private final Consumer<FutureCallback<T>> onAnswer;
  private boolean received;

  FutureCallback(CompletableFuture<T> future, Consumer<FutureCallback<T>> onAnswer) {
    this.future = future;
    this.onAnswer = onAnswer;
  }

  @Override
  public void complete(Result<T> result) {
    onAnswer.accept(this);
    received |= ClientSession.complete(future, result);
  }

  /** Fails the future with what the application's own code has thrown. */
  public void rethrow(Throwable thrown) {
    onAnswer.accept(this);
    future.completeExceptionally(thrown);
  }

  @Override
  public boolean isCancelled() {
    return !received && future.isDone();
  }
}
