package dev.keel.protocol.codec;

import dev.keel.common.Bytes;
import dev.keel.protocol.Invariant;

/**
 * A buffer that values are encoded into, one after another, by one thread.
 *
 * <p>A message's length comes before it on the wire and is known only after it. So the buffer is
 * filled from its end, and everything is written last part first.
 */
public final class WireOutput {
  private static final int FIRST_BYTES = 1 << 10;

  /** A buffer that has grown beyond this is not worth keeping for the next value. */
  private static final int LARGEST_KEPT_BYTES = 2 << 20;

  private byte[] buffer = new byte[FIRST_BYTES];
  private int start = FIRST_BYTES;
  private int depth;

  public void write(int field, boolean value) {
    number(field, value ? 1 : 0);
  }

  public void write(int field, int value) {
    number(field, WireFormat.zigzag(value));
  }

  public void write(int field, long value) {
    number(field, WireFormat.zigzag(value));
  }

  void number(int field, long number) {
    varint(number);
    varint(WireFormat.tag(field, WireFormat.VARINT));
  }

  void bytes(int field, Bytes bytes) {
    claim(bytes.length());
    System.arraycopy(bytes.array(), bytes.offset(), buffer, start, bytes.length());
    head(field, bytes.length());
  }

  void varint(long number) {
    if ((number & ~0x7FL) == 0 && start > 0) {
      buffer[--start] = (byte) number;
    } else {
      longVarint(number);
    }
  }

  /** Opens a field that holds all that is written until the result is passed to {@link #end}. */
  int begin() {
    Invariant.check(
        ++depth <= WireFormat.MAX_DEPTH, "what is encoded is shallow enough to be decoded");
    return length();
  }

  void end(int field, int begun) {
    depth--;
    head(field, length() - begun);
  }

  Bytes written() {
    return Bytes.wrap(buffer, start, length());
  }

  /** Makes ready for another value. */
  void clear() {
    if (buffer.length > LARGEST_KEPT_BYTES) {
      buffer = new byte[FIRST_BYTES];
    }
    start = buffer.length;
    depth = 0;
  }

  private int length() {
    return buffer.length - start;
  }

  private void head(int field, int length) {
    varint(length);
    varint(WireFormat.tag(field, WireFormat.DELIMITED));
  }

  private void longVarint(long number) {
    claim(WireFormat.varintBytes(number));
    byte[] array = buffer;
    int next = start;
    long rest = number;
    while ((rest & ~0x7FL) != 0) {
      array[next++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[next] = (byte) rest;
  }

  private void claim(int bytes) {
    if (start < bytes) {
      grow(bytes);
    }
    start -= bytes;
  }

  private void grow(int bytes) {
    int length = length();
    byte[] larger =
        new byte[Math.max(2 * buffer.length, Math.addExact(length + FIRST_BYTES, bytes))];
    System.arraycopy(buffer, start, larger, larger.length - length, length);
    buffer = larger;
    start = larger.length - length;
  }
}
