package dev.keel.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import dev.keel.runtime.access.AuditLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class StormSummarizerTest {
  private final List<String> lines = new ArrayList<>();
  private final List<Runnable> windowEnds = new ArrayList<>();
  private final LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
  private final StormSummarizer summarizer =
      new StormSummarizer(loggers, this::write, windowEnds::add);

  @Test
  void aStormIsSummedUpAndHidesNoOtherLine() {
    IntStream.rangeClosed(1, 1000).forEach(i -> log(Level.INFO, "Sealed {}.", i));
    log(Level.WARN, "Broker {} is down.", 7);
    windowEnds.forEach(Runnable::run);
    log(Level.INFO, "Sealed {}.", 1001);

    assertThat(lines)
        .containsExactly(
            "Sealed 1.",
            "Sealed 2.",
            "Sealed 3.",
            "Sealed 4.",
            "Sealed 5.",
            "Broker 7 is down.",
            "995 more in 5 s, of which the last: Sealed 1000.",
            "Sealed 1001.");
  }

  @Test
  void oneTokensStormOfActsHidesNoActOfAnother() {
    IntStream.range(0, 600)
        .forEach(i -> log(Level.INFO, AuditLog.ACT, "script", "here", "create a topic"));
    log(Level.INFO, AuditLog.ACT, "ops", "there", "revoke a token");
    windowEnds.forEach(Runnable::run);

    assertThat(lines)
        .hasSize(StormSummarizer.ACTS_PER_WINDOW + 2)
        .endsWith(
            "Token 'ops' from there asked to revoke a token.",
            "100 more in 5 s, of which the last: Token 'script' from here asked to create a topic.");
  }

  @Test
  void debugLinesAreAllKept() {
    IntStream.range(0, 100).forEach(i -> log(Level.DEBUG, "Sealed {}.", i));

    assertThat(lines).hasSize(100);
  }

  private void log(Level level, String format, Object... arguments) {
    summarizer.append(
        new LoggingEvent(null, loggers.getLogger("test"), level, format, null, arguments));
  }

  /** A real appender prepares each event, and drops one that was not made with a logger. */
  private void write(ILoggingEvent event) {
    event.prepareForDeferredProcessing();
    lines.add(event.getFormattedMessage());
  }
}
