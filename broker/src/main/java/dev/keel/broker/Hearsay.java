package dev.keel.broker;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets news that a broker is missed through once. Every witness reports it, and whoever is told may
 * come to miss the broker too.
 */
final class Hearsay {
  /** Long enough for all to have found out, and shorter than anyone takes to fall silent again. */
  private static final long ECHO_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private final SequencedMap<DiskId, Long> heardNanos = new LinkedHashMap<>();

  Hearsay(Loop loop) {
    this.loop = loop;
  }

  boolean isNews(DiskId missed) {
    long now = loop.nanoTime();
    while (!heardNanos.isEmpty() && now - heardNanos.firstEntry().getValue() >= ECHO_NANOS) {
      heardNanos.pollFirstEntry();
    }
    return heardNanos.putIfAbsent(missed, now) == null;
  }
}
