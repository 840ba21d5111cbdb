package dev.keel.kafka;

import dev.keel.gateway.http.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the answers that list all topics, until they have been written: a request of a few bytes
 * may have one of many megabytes. It is used only on the listener's thread.
 */
final class ListingPermits {
  private static final int PERMITS = 8;
  private static final int MAX_WAITING = 4096;

  private final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private int held;

  /** Permits are given in order, so none is held behind a response that waits for one. */
  CompletableFuture<Void> acquire(KafkaExchange exchange) {
    if (waiting.size() == MAX_WAITING) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    waiting.add(permit);
    grant();
    return permit.thenRun(() -> exchange.whenReleased(this::release));
  }

  private void release() {
    held--;
    grant();
  }

  private void grant() {
    if (held < PERMITS && !waiting.isEmpty()) {
      held++;
      waiting.remove().complete(null);
    }
  }
}
