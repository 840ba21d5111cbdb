package dev.keel.client.session;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The loop's end of a future that an application holds. */
public final class Reply<T> implements Callback<T> {
  private final CompletableFuture<T> future;
  private final Consumer<Reply<T>> onAnswer;
  private boolean received;

  Reply(CompletableFuture<T> future, Consumer<Reply<T>> onAnswer) {
    this.future = future;
    this.onAnswer = onAnswer;
  }

  @Override
  public void complete(Result<T> result) {
    onAnswer.accept(this);
    received |= Session.complete(future, result);
  }

  /**
   * Whether the application has cancelled the future or timed it out, and so will never see the
   * answer. Another thread may do that at any moment, so "no" is final only after {@link
   * #complete}.
   */
  public boolean isAbandoned() {
    return !received && future.isDone();
  }
}
