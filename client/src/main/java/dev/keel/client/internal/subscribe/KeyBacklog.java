package dev.keel.client.internal.subscribe;

import java.time.Duration;
import java.util.Arrays;

/**
 * Bounds the time that one key's queue takes. A key's records are handled one after another, so a
 * window that is a second's work for all handlers may be a minute's for one key.
 */
final class KeyBacklog {
  private static final double MAX_NANOS = Duration.ofSeconds(4).toNanos();
  private static final double WEIGHT_OF_LATEST = 1.0 / 64;

  /** At each index, how many keys have more than that many records queued. */
  private int[] keysLongerThan = new int[16];

  private int longest;
  private double attemptNanos;

  /** How many more records may be taken, even if all are of the key with the longest queue. */
  int room() {
    return (int) Math.max(0, Math.max(1, MAX_NANOS / attemptNanos) - Math.max(0, longest - 1));
  }

  void grewTo(int length) {
    if (length > keysLongerThan.length) {
      keysLongerThan = Arrays.copyOf(keysLongerThan, 2 * length);
    }
    keysLongerThan[length - 1]++;
    longest = Math.max(longest, length);
  }

  void shrankTo(int length) {
    if (--keysLongerThan[length] == 0) {
      longest = length;
    }
  }

  void attemptTook(long nanos) {
    attemptNanos += (attemptNanos == 0 ? 1 : WEIGHT_OF_LATEST) * (nanos - attemptNanos);
  }
}
