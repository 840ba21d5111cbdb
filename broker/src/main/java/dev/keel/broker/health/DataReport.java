package dev.keel.broker.health;

import java.time.Duration;

/**
 * What the data loop says of itself, several times a second.
 *
 * @param writing whether it is the writer of any open segment
 */
public record DataReport(boolean writing, boolean full, Duration flushDelay) {
  public static final Duration PERIOD = Duration.ofMillis(200);

  static final DataReport NONE = new DataReport(false, false, Duration.ZERO);
}
