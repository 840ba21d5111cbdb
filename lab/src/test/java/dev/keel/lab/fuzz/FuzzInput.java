package dev.keel.lab.fuzz;

import java.util.Arrays;
import java.util.List;

/**
 * An input, consumed from the front. It gives zeros once it has ended. Unlike Jazzer's own provider
 * it needs no native library, so a plain test can replay the corpus.
 */
public final class FuzzInput {
  private static final long[] EXTREMES = {
    -1,
    -2,
    Long.MAX_VALUE,
    Long.MAX_VALUE - 1,
    Long.MIN_VALUE,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    1L << 31,
    1L << 32,
    (1L << 32) - 1,
    1L << 62,
    1 << 20,
    1 << 24,
    1 << 30,
    1000,
    60_000
  };

  private final byte[] bytes;
  private int position;

  public FuzzInput(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  /** From 0 to just below {@code bound}, which is at most 65,536. */
  public int below(int bound) {
    return (bound <= 256 ? next() : next() << 8 | next()) % bound;
  }

  public boolean oneIn(int times) {
    return below(times) == times - 1;
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** Mostly small or extreme, since those are the numbers that break arithmetic. */
  public long number() {
    int kind = next();
    if (kind < 128) {
      return kind % 8;
    }
    if (kind < 224) {
      return EXTREMES[kind % EXTREMES.length];
    }
    long number = 0;
    for (int i = 0; i <= kind % Long.BYTES; i++) {
      number = number << Byte.SIZE | next();
    }
    return number;
  }

  public byte[] bytes(int most) {
    int from = position;
    position = (int) Math.min(bytes.length, (long) from + most);
    return Arrays.copyOfRange(bytes, from, position);
  }

  public byte[] rest() {
    return bytes(bytes.length);
  }

  /** Overwrites a few bytes of {@code target}, somewhere in a range that is not empty. */
  public void patch(byte[] target, int from, int to) {
    int at = from + below(Math.min(to - from, 1 << 16));
    byte[] patch = bytes(Math.min(1 + below(8), to - at));
    System.arraycopy(patch, 0, target, at, patch.length);
  }

  private int next() {
    return hasMore() ? Byte.toUnsignedInt(bytes[position++]) : 0;
  }
}
