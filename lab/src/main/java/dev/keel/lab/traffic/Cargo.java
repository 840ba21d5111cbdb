package dev.keel.lab.traffic;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.record.NewRecord;
import java.util.Map;

/**
 * What records hold. A few keys get most of them. Most are short texts, and some are bytes of any
 * kind, with a header. One in {@code largeOneIn} is up to {@code largestBytes} long.
 */
public record Cargo(int keys, int largestBytes, int largeOneIn) {
  private static final int USUAL_BYTES = 80;

  /** The second is not text. */
  Bytes key(int index) {
    return index == 1 ? Bytes.wrap(new byte[] {0, -1, '\t', -64}) : Bytes.utf8("ship-" + index);
  }

  Bytes anyKey(Dice dice) {
    return key(dice.scale(1, keys) - 1);
  }

  /** No two serial numbers give equal records. */
  NewRecord anyRecord(long serial, Dice dice) {
    int size =
        dice.oneIn(largeOneIn)
            ? dice.scale(Math.max(1, largestBytes / 100), largestBytes)
            : dice.scale(1, USUAL_BYTES);
    if (!dice.oneIn(8)) {
      return new NewRecord(anyKey(dice), Bytes.utf8(serial + ".".repeat(size)), Map.of());
    }
    byte[] value = new byte[size];
    dice.random().nextBytes(value);
    return new NewRecord(anyKey(dice), Bytes.wrap(value), Map.of("serial", "№" + serial));
  }
}
