package dev.keel.client;

import dev.keel.common.Done;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads one topic from a cursor, outside any group. Each key's records come in their order. */
public interface Reader extends AutoCloseable {
  /**
   * Gives up to {@code max} records as soon as there are any, or none after {@code wait}. One poll
   * may be outstanding at a time; if its future is cancelled, its records go to the next.
   *
   * <p>Failures of brokers are ridden out, and a poll fails only for a lasting reason, such as
   * {@code CURSOR_EXPIRED}. The exception is a reader that has yet to reach the topic's end once:
   * if it has nothing to give well after {@code wait}, that is {@code UNAVAILABLE}, and it may poll
   * again.
   */
  CompletableFuture<Page> poll(int max, Duration wait);

  /**
   * Carries on from the oldest records that are kept, wherever retention has overtaken the reader.
   * It also skips lost records that an operator has given up, once the reader has reached them.
   */
  CompletableFuture<Done> skipExpired();

  @Override
  void close();
}
