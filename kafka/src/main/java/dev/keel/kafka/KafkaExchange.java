package dev.keel.kafka;

import dev.keel.gateway.http.MemoryBudget;

/** One request, from its arrival until its response has been written. */
final class KafkaExchange {
  private final MemoryBudget.Share share;
  private Runnable onRelease = () -> {};
  private long heldBytes;
  private volatile boolean last;
  private volatile boolean endsSoon;

  KafkaExchange(MemoryBudget budget) {
    this(budget, MemoryBudget.FREE_BYTES);
  }

  /** {@code freeBytes} is what its connection's other requests have left of the allowance. */
  KafkaExchange(MemoryBudget budget, long freeBytes) {
    this.share = budget.share(freeBytes);
  }

  /** Charges more memory to the request, unless the listener has too little left. */
  boolean reserve(long bytes) {
    boolean fits = share.resize(heldBytes + bytes);
    heldBytes += fits ? bytes : 0;
    return fits;
  }

  long heldBytes() {
    return heldBytes;
  }

  void whenReleased(Runnable action) {
    onRelease = action;
  }

  void release() {
    share.release();
    onRelease.run();
  }

  /**
   * Has the connection begin no more requests, and close once it has answered those that it has
   * begun. Any thread may call it.
   */
  void markLast() {
    last = true;
  }

  /** Has the connection end a moment later, so that the requests on their way are answered too. */
  void markEndsSoon() {
    endsSoon = true;
  }

  boolean endsSoon() {
    return endsSoon;
  }

  boolean isLast() {
    return last;
  }
}
