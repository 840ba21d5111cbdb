package dev.keel.client.internal.subscribe;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Continues a subscription on the client's loop once a future completes. Each continuation is a
 * task of its own, since a future would swallow what it throws.
 *
 * @param ended is failed in place of a continuation, if the client has closed
 */
record LoopContinuations(ClientSession session, CompletableFuture<Done> ended) {
  <T> void after(CompletableFuture<T> future, Consumer<T> onValue, Consumer<Throwable> onFailure) {
    var unused =
        future.whenComplete(
            (value, thrown) ->
                session.execute(
                    ended,
                    () -> {
                      if (thrown == null) {
                        onValue.accept(value);
                      } else {
                        onFailure.accept(causeOf(thrown));
                      }
                    }));
  }

  Loop loop() {
    return session.loop();
  }

  static Throwable causeOf(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }
}
