package dev.keel.gateway.api;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The record count and wait of a read or a fetch. Excessive values are clamped rather than refused,
 * since the caller must be ready for fewer records, or none, in any case.
 */
public record FetchLimits(int max, Duration maxWait, boolean skipExpired) {
  public static final long DEFAULT_RECORDS = 500;
  private static final long MAX_RECORDS = 10_000;
  private static final long MAX_WAIT_MILLIS = 60_000;

  static FetchLimits in(RequestFields fields) {
    long max = fields.number("max").orElse(DEFAULT_RECORDS);
    if (max == 0) {
      throw fields.bad("max", "must be at least 1");
    }
    // skipExpired keeps a reader going past deleted or lost records, which is no gain to measure.
    // Off, since it passes over them without a word. Turn it on where fresh records matter more
    // than all of them (journal/clocks-and-the-floor.md).
    return clamped(max, fields.number("waitMs").orElse(0L), fields.flag("skipExpired"));
  }

  public static FetchLimits clamped(long max, long waitMillis, boolean skipExpired) {
    return new FetchLimits(
        (int) Math.min(max, MAX_RECORDS),
        Duration.ofMillis(Math.min(waitMillis, MAX_WAIT_MILLIS)),
        skipExpired);
  }

  public CompletableFuture<Page> poll(Reader reader) {
    CompletableFuture<Done> placed =
        skipExpired ? reader.skipExpired() : CompletableFuture.completedFuture(Done.DONE);
    // A gap can be skipped only once it is reached, and a failed poll gives the caller no cursor.
    return placed.thenCompose(
        done ->
            reader
                .poll(max, maxWait)
                .exceptionallyCompose(
                    thrown ->
                        skipExpired && isSkippable(thrown)
                            ? poll(reader)
                            : CompletableFuture.failedFuture(thrown)));
  }

  private static boolean isSkippable(Throwable thrown) {
    return thrown instanceof KeelException failed && failed.code().isSkippable();
  }
}
