package dev.keel.protocol.codec;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.Invariant;
import java.util.Arrays;

/** Measures a value, and each message inside it. */
final class Ruler implements Output {
  /** In the order of opening: where each message began, and, once it has ended, its length. */
  private int[] lengths = new int[8];

  private int messages;
  private int depth;
  private int size;

  @Override
  public void varint(long number) {
    size = Math.addExact(size, Wire.varintBytes(number));
  }

  @Override
  public void raw(Bytes bytes) {
    size = Math.addExact(size, bytes.length());
  }

  @Override
  public int begin(int field) {
    Invariant.check(++depth <= Wire.MAX_DEPTH, "what is encoded is shallow enough to be decoded");
    varint(Wire.tag(field, Wire.DELIMITED));
    if (messages == lengths.length) {
      lengths = Arrays.copyOf(lengths, messages * 2);
    }
    lengths[messages] = size;
    return messages++;
  }

  @Override
  public void end(int begun) {
    depth--;
    lengths[begun] = size - lengths[begun];
    varint(lengths[begun]);
  }

  /** A pen with just enough room for what was measured. */
  Pen pen() {
    return new Pen(size, lengths);
  }
}
