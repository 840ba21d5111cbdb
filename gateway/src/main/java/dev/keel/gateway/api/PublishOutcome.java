package dev.keel.gateway.api;

import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combines the results of a request's records into the request's outcome. */
public final class PublishOutcome {
  private PublishOutcome() {}

  /** Waits for all, since a request is refused only if every one of its records was. */
  public static CompletableFuture<Done> on(List<? extends CompletableFuture<?>> sends) {
    return CompletableFuture.allOf(sends.toArray(CompletableFuture<?>[]::new))
        .handle((all, thrown) -> combine(sends));
  }

  private static Done combine(List<? extends CompletableFuture<?>> sends) {
    List<Failure> failures =
        sends.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(send -> Failure.of((KeelException) send.exceptionNow()))
            .toList();
    if (failures.isEmpty()) {
      return Done.DONE;
    }
    boolean noneStored =
        failures.size() == sends.size() && failures.stream().allMatch(Failure::isRefusal);
    throw failures
        .getFirst()
        .withOutcome(noneStored ? Outcome.REFUSED : Outcome.UNKNOWN)
        .toException();
  }
}
