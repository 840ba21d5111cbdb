package dev.keel.protocol.codec;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.Invariant;

/** Writes a value that a {@link Ruler} has measured. */
final class Pen implements Output {
  private final byte[] array;
  private final int[] lengths;
  private int messages;
  private int position;

  Pen(int size, int[] lengths) {
    this.array = new byte[size];
    this.lengths = lengths;
  }

  @Override
  public void varint(long number) {
    long rest = number;
    while ((rest & ~0x7FL) != 0) {
      array[position++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[position++] = (byte) rest;
  }

  @Override
  public void raw(Bytes bytes) {
    System.arraycopy(bytes.array(), bytes.offset(), array, position, bytes.length());
    position += bytes.length();
  }

  @Override
  public int begin(int field) {
    int length = lengths[messages++];
    varint(Wire.tag(field, Wire.DELIMITED));
    varint(length);
    return position + length;
  }

  @Override
  public void end(int begun) {
    Invariant.check(position == begun, "a value does not change while it is encoded");
  }

  Bytes written() {
    end(array.length);
    return Bytes.wrap(array);
  }
}
