package dev.keel.client.internal.subscribe;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordHandler;
import dev.keel.common.Done;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** One attempt at a record, which does not block the client's loop. */
@FunctionalInterface
public interface AsyncHandler {
  /** The future fails if the record is to be retried. */
  CompletableFuture<?> begin(ReadRecord record);

  /** Runs an application's blocking handler on other threads. */
  static AsyncHandler of(RecordHandler handler, Executor threads) {
    return record -> {
      CompletableFuture<Done> attempt = new CompletableFuture<>();
      try {
        threads.execute(() -> run(handler, record, attempt));
      } catch (RejectedExecutionException noThread) {
        attempt.completeExceptionally(noThread);
      }
      return attempt;
    };
  }

  private static void run(
      RecordHandler handler, ReadRecord record, CompletableFuture<Done> attempt) {
    try {
      handler.handle(record);
      attempt.complete(Done.DONE);
    } catch (Throwable thrown) {
      attempt.completeExceptionally(thrown);
    }
  }
}
