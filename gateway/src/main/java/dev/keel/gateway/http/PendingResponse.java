package dev.keel.gateway.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The response to a request that is still running.
 *
 * @param answer completes with the value to print as JSON, on any thread
 * @param maxWait how long the caller asked to wait
 * @param cleanUp runs once the request is answered or its caller has gone
 */
public record PendingResponse(
    CompletableFuture<?> answer, boolean changesState, Duration maxWait, Runnable cleanUp) {
  public static PendingResponse reading(CompletableFuture<?> answer) {
    return waiting(answer, Duration.ZERO, () -> {});
  }

  public static PendingResponse waiting(
      CompletableFuture<?> answer, Duration maxWait, Runnable cleanUp) {
    return new PendingResponse(answer, false, maxWait, cleanUp);
  }

  public static PendingResponse changing(CompletableFuture<?> answer) {
    return new PendingResponse(answer, true, Duration.ZERO, () -> {});
  }

  /** A read has no effect, so however it fails, it is refused. */
  HttpProblem failedWith(Throwable thrown) {
    HttpProblem problem = HttpProblem.of(thrown);
    return changesState ? problem : problem.refused();
  }
}
