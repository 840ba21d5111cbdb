package dev.keel.broker;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets news that a broker is missed through once. Every witness reports it, and whoever is told may
 * come to miss the broker too.
 */
final class Hearsay {
  /** Long enough for all to have found out, and shorter than anyone takes to fall silent again. */
  private static final long ECHO_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private @Nullable DiskId last;
  private long lastNanos;

  Hearsay(Loop loop) {
    this.loop = loop;
  }

  boolean isNews(DiskId missed) {
    if (missed.equals(last) && loop.nanoTime() - lastNanos < ECHO_NANOS) {
      return false;
    }
    last = missed;
    lastNanos = loop.nanoTime();
    return true;
  }
}
