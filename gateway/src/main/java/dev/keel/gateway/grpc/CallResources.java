package dev.keel.gateway.grpc;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.HeapShare;
import dev.keel.runtime.access.Authenticator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What all of a gateway's calls share.
 *
 * @param inFlight the memory of records being published, and of responses not yet read
 * @param requests the memory of the requests that open calls keep
 * @param permits one for each open call
 */
record CallResources(
    ScheduledExecutorService thread,
    Authenticator authenticator,
    BooleanSupplier inMinority,
    MemoryBudget inFlight,
    MemoryBudget requests,
    CallPermits permits) {
  static final int MAX_CALLS = 4096;

  private static final long MAX_REQUESTS_BYTES = 256 << 20;
  private static final long MAX_IN_FLIGHT_BYTES = 128 << 20;

  CallResources(
      ScheduledExecutorService thread, Authenticator authenticator, BooleanSupplier inMinority) {
    this(
        thread,
        authenticator,
        inMinority,
        new MemoryBudget(HeapShare.of(MAX_IN_FLIGHT_BYTES)),
        new MemoryBudget(HeapShare.of(MAX_REQUESTS_BYTES)),
        new CallPermits(MAX_CALLS));
  }

  /** Refuses at once in a minority, so that the caller can try another broker. */
  void requireMajority() {
    if (inMinority.getAsBoolean()) {
      throw Failure.MINORITY.toException();
    }
  }

  <T> void whenDone(CompletableFuture<T> future, BiConsumer<T, @Nullable Throwable> action) {
    var unused = future.whenCompleteAsync(action, thread);
  }
}
