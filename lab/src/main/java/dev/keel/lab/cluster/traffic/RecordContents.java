package dev.keel.lab.cluster.traffic;

import dev.keel.common.Bytes;
import dev.keel.common.NewRecord;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws the keys, values and headers of random records. A few keys get most of them. Most are short
 * texts, and some are bytes of any kind, with a header. One in {@code largeOneIn} is up to {@code
 * largestBytes} long.
 */
public record RecordContents(int keys, int largestBytes, int largeOneIn) {
  private static final int USUAL_BYTES = 80;
  private static final int TEXT_ONE_IN = 3;

  /** The second is not text. */
  Bytes key(int index) {
    return index == 1 ? Bytes.wrap(new byte[] {0, -1, '\t', -64}) : Bytes.utf8("ship-" + index);
  }

  Bytes anyKey(RandomChoices random) {
    return key(random.scale(1, keys) - 1);
  }

  /** No two serial numbers give equal records. */
  NewRecord anyRecord(long serial, RandomChoices random) {
    int size =
        random.oneIn(largeOneIn)
            ? random.scale(Math.max(1, largestBytes / 100), largestBytes)
            : random.scale(1, USUAL_BYTES);
    if (serial % TEXT_ONE_IN == 0) {
      return new NewRecord(
          anyKey(random), Bytes.utf8(serial + " " + digits(serial, size)), Map.of());
    }
    if (!random.oneIn(8)) {
      return new NewRecord(anyKey(random), Bytes.utf8(serial + ".".repeat(size)), Map.of());
    }
    byte[] value = new byte[size];
    random.random().nextBytes(value);
    return new NewRecord(anyKey(random), Bytes.wrap(value), Map.of("serial", "№" + serial));
  }

  /** These compress on the wire, where a run of dots would inflate too far and is sent plain. */
  private static String digits(long seed, int count) {
    StringBuilder digits = new StringBuilder(count);
    new SplittableRandom(seed).ints(count, 0, 10).forEach(digits::append);
    return digits.toString();
  }
}
