package dev.keel.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StallProofLogTest {
  private final Logger logger = new LoggerContext().getLogger("test");
  private final BlockingQueue<String> written = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> readerIsBack = new CompletableFuture<>();

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBlockedLogHoldsNobodyUpAndTellsWhatItDropped() throws InterruptedException {
    var log =
        new StallProofLog(
            logger,
            event -> {
              readerIsBack.join();
              written.add(event.getFormattedMessage());
            });

    for (int i = 0; i < StallProofLog.MAX_WAITING + 7; i++) {
      var event = new LoggingEvent(null, logger, Level.INFO, "line " + i, null, null);
      event.setMDCPropertyMap(Map.of());
      log.accept(event);
    }
    readerIsBack.complete(true);

    for (int i = 0; i < StallProofLog.MAX_WAITING; i++) {
      assertThat(written.take()).isEqualTo("line " + i);
    }
    assertThat(written.take()).startsWith("7 lines were dropped");
  }
}
