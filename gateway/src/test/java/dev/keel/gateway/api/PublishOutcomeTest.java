package dev.keel.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PublishOutcomeTest {
  private final CompletableFuture<Done> stored = completedFuture(Done.DONE);
  private final CompletableFuture<Done> refused = failed(Outcome.REFUSED);

  @Test
  void aRequestIsRefusedOnlyIfAllItsRecordsAre() {
    assertThat(PublishOutcome.on(List.of(stored, stored))).isCompletedWithValue(Done.DONE);
    assertThat(outcomeOf(List.of(refused, refused))).isEqualTo(Outcome.REFUSED);
    assertThat(outcomeOf(List.of(refused, stored))).isEqualTo(Outcome.UNKNOWN);
    assertThat(outcomeOf(List.of(refused, failed(Outcome.UNKNOWN)))).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void thereIsNoOutcomeWhileARecordIsInFlight() {
    assertThat(PublishOutcome.on(List.of(refused, new CompletableFuture<>()))).isNotDone();
  }

  private static Outcome outcomeOf(List<CompletableFuture<Done>> sends) {
    return ((KeelException) PublishOutcome.on(sends).exceptionNow()).outcome();
  }

  private static CompletableFuture<Done> failed(Outcome outcome) {
    return CompletableFuture.failedFuture(
        new Failure(ErrorCode.UNAVAILABLE, outcome, "No.", null).toException());
  }
}
