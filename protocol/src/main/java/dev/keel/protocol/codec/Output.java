package dev.keel.protocol.codec;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.Invariant;
import java.util.Arrays;

/**
 * Takes a value field by field. A message's length comes before it on the wire and is known only
 * after it, so everything else is drafted first, and the lengths go in as the draft is copied out.
 */
final class Output {
  private static final int LONGEST_VARINT_BYTES = 10;
  private static final int FIRST_BYTES = 1 << 10;
  private static final int FIRST_MESSAGES = 32;

  /** A draft that has grown beyond this is not worth keeping for the next value. */
  private static final int LARGEST_KEPT_BYTES = 1 << 20;

  private byte[] draft = new byte[FIRST_BYTES];
  private int position;

  // For each message, in the order of opening: where in the draft it begins; and, while it is open,
  // how many bytes of lengths came before it, and afterwards its own length.
  private int[] starts = new int[FIRST_MESSAGES];
  private int[] lengths = new int[FIRST_MESSAGES];

  private int messages;
  private int lengthBytes;
  private int depth;

  void varint(long number) {
    makeRoom(LONGEST_VARINT_BYTES);
    position = put(draft, position, number);
  }

  void number(int field, long number) {
    varint(Wire.tag(field, Wire.VARINT));
    varint(number);
  }

  void bytes(int field, Bytes bytes) {
    varint(Wire.tag(field, Wire.DELIMITED));
    varint(bytes.length());
    makeRoom(bytes.length());
    System.arraycopy(bytes.array(), bytes.offset(), draft, position, bytes.length());
    position += bytes.length();
  }

  /** Opens a field that holds all that is written until the result is passed to {@link #end}. */
  int begin(int field) {
    Invariant.check(++depth <= Wire.MAX_DEPTH, "what is encoded is shallow enough to be decoded");
    varint(Wire.tag(field, Wire.DELIMITED));
    if (messages == starts.length) {
      starts = Arrays.copyOf(starts, 2 * messages);
      lengths = Arrays.copyOf(lengths, 2 * messages);
    }
    starts[messages] = position;
    lengths[messages] = lengthBytes;
    return messages++;
  }

  void end(int begun) {
    depth--;
    lengths[begun] = position - starts[begun] + lengthBytes - lengths[begun];
    lengthBytes += Wire.varintBytes(lengths[begun]);
  }

  Bytes written() {
    byte[] whole = new byte[Math.addExact(position, lengthBytes)];
    int from = 0;
    int to = 0;
    for (int i = 0; i < messages; i++) {
      System.arraycopy(draft, from, whole, to, starts[i] - from);
      to = put(whole, to + starts[i] - from, lengths[i]);
      from = starts[i];
    }
    System.arraycopy(draft, from, whole, to, position - from);
    return Bytes.wrap(whole);
  }

  /** Makes ready for another value. */
  void clear() {
    position = 0;
    messages = 0;
    lengthBytes = 0;
    depth = 0;
    if (draft.length > LARGEST_KEPT_BYTES) {
      draft = new byte[FIRST_BYTES];
      starts = new int[FIRST_MESSAGES];
      lengths = new int[FIRST_MESSAGES];
    }
  }

  private void makeRoom(int bytes) {
    if (draft.length - position < bytes) {
      draft = Arrays.copyOf(draft, Math.max(2 * draft.length, Math.addExact(position, bytes)));
    }
  }

  private static int put(byte[] array, int offset, long number) {
    int next = offset;
    long rest = number;
    while ((rest & ~0x7FL) != 0) {
      array[next++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[next] = (byte) rest;
    return next + 1;
  }
}
