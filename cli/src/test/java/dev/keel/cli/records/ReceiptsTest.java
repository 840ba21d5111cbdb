package dev.keel.cli.records;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
  private final Receipts receipts = new Receipts();

  @Test
  void theEarliestFailureIsToldWithTheDoubtOfALaterOne() {
    receipts.failed(3, Failure.unknown(ErrorCode.UNAVAILABLE, "No answer."));
    receipts.failed(2, Failure.refused(ErrorCode.OVERLOADED, "Too busy."));
    receipts.stored();

    assertThatThrownBy(receipts::total)
        .hasMessage(
            "Too busy (at line 2, with 1 record stored and the outcome of others unknown).");
  }
}
