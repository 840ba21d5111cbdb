package dev.keel.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StormSummarizerTest {
  private final List<String> lines = new ArrayList<>();
  private final List<Runnable> windowEnds = new ArrayList<>();
  private final StormSummarizer summarizer =
      new StormSummarizer(event -> lines.add(event.getFormattedMessage()), windowEnds::add);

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
  void debugLinesAreAllKept() {
    IntStream.range(0, 100).forEach(i -> log(Level.DEBUG, "Sealed {}.", i));

    assertThat(lines).hasSize(100);
  }

  private void log(Level level, String format, int argument) {
    var event = new LoggingEvent();
    event.setLevel(level);
    event.setLoggerName("test");
    event.setMessage(format);
    event.setArgumentArray(new Object[] {argument});
    summarizer.append(event);
  }
}
