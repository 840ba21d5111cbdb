package dev.keel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Page;
import dev.keel.client.Reader;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.cursor.DecodedCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FetchLimitsTest {
  @Test
  void aReadThatSkipsPassesAGapThatItReachesOnlyWhilePolling() {
    assertThat(FetchLimits.clamped(10, 0, true).poll(new ReaderBeforeAGap())).isCompleted();
  }

  @Test
  void anyOtherReadIsToldOfIt() {
    assertThat(FetchLimits.clamped(10, 0, false).poll(new ReaderBeforeAGap()))
        .isCompletedExceptionally();
  }

  /** Only records of keys that it has read already lie between it and the gap. */
  private static final class ReaderBeforeAGap implements Reader {
    private boolean reached;
    private boolean passed;

    @Override
    public CompletableFuture<Page> poll(int max, Duration wait) {
      reached = true;
      return passed
          ? CompletableFuture.completedFuture(
              new Page(List.of(), new DecodedCursor(Map.of(), null)))
          : CompletableFuture.failedFuture(
              KeelException.refused(ErrorCode.CURSOR_EXPIRED, "A gap."));
    }

    @Override
    public CompletableFuture<Done> skipExpired() {
      passed = reached;
      return CompletableFuture.completedFuture(Done.DONE);
    }

    @Override
    public void close() {}
  }
}
