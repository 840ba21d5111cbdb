package dev.keel.lab.cluster.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.function.Consumer;

/**
 * Logs the progress of a chaos run, to standard error and to a file. Each line has the time of day,
 * by which to find it in a broker's log, and the seconds on the history's clock.
 */
final class ChaosLog implements Consumer<String> {
  private final long began = System.nanoTime();
  private final Path file;

  ChaosLog(Path file) {
    this.file = file;
  }

  long nanos() {
    return System.nanoTime() - began;
  }

  @Override
  public void accept(String news) {
    String line =
        "%1$tT.%1$tL %2$8.3f  %3$s%n".formatted(LocalTime.now(ZoneOffset.UTC), nanos() / 1e9, news);
    System.err.print(line);
    try {
      Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
