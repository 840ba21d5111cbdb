package dev.keel.cli.records;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import org.junit.jupiter.api.Test;

class ProduceResultsTest {
  private final ProduceResults results = new ProduceResults();

  @Test
  void theEarliestFailureIsReportedWithTheUnknownOutcomeOfALaterOne() {
    results.failed(3, Failure.unknown(ErrorCode.UNAVAILABLE, "No answer."));
    results.failed(2, Failure.refused(ErrorCode.OVERLOADED, "Too busy."));
    results.stored();

    assertThatThrownBy(results::total)
        .hasMessage(
            "Too busy (at line 2, with 1 record stored and the outcome of others unknown).");
  }
}
