package dev.keel.protocol.segment;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/**
 * What a writer stores after a named producer's records: the name, and each record's number. A
 * batch can then be matched with a resend though the vnode has lost the name, or the resend was
 * batched otherwise.
 *
 * <p>It is the steps from each number to the next, as varints, and none if all are 1; then the
 * name, and the length of the whole.
 */
final class NamedOrigin {
  private static final int FIXED_BYTES = Long.BYTES + Integer.BYTES;

  private NamedOrigin() {}

  static Bytes appendTo(Bytes records, ProducerId name, long[] sequences) {
    var steps = new ByteArrayOutputStream();
    if (sequences[sequences.length - 1] - sequences[0] >= sequences.length) {
      for (int i = 1; i < sequences.length; i++) {
        long rest = sequences[i] - sequences[i - 1];
        for (; rest >= 0x80; rest >>>= 7) {
          steps.write((int) rest | 0x80);
        }
        steps.write((int) rest);
      }
    }
    int length = steps.size() + FIXED_BYTES;
    return Bytes.wrap(
        ByteBuffer.allocate(records.length() + length)
            .put(records.array(), records.offset(), records.length())
            .put(steps.toByteArray())
            .putLong(name.value())
            .putInt(length)
            .array());
  }

  static Bytes strip(Bytes stored) {
    return stored.slice(0, stored.length() - last(lengthIn(stored), stored).remaining());
  }

  static ProducerId nameIn(Bytes stored) {
    return new ProducerId(last(FIXED_BYTES, stored).getLong());
  }

  static long[] sequencesIn(Bytes stored, int count, long lastSequence) {
    ByteBuffer steps = last(lengthIn(stored), stored);
    boolean consecutive = steps.remaining() == FIXED_BYTES;
    long[] sequences = new long[count];
    for (int i = 1; i < count; i++) {
      sequences[i] = sequences[i - 1] + (consecutive ? 1 : varint(steps));
    }
    long first = lastSequence - sequences[count - 1];
    for (int i = 0; i < count; i++) {
      sequences[i] += first;
    }
    return sequences;
  }

  private static int lengthIn(Bytes stored) {
    int length = last(Integer.BYTES, stored).getInt();
    check(length >= FIXED_BYTES, "a named batch ends with its name");
    return length;
  }

  private static ByteBuffer last(int bytes, Bytes stored) {
    check(bytes <= stored.length(), "a named batch holds its name and numbers");
    return ByteBuffer.wrap(stored.array(), stored.offset() + stored.length() - bytes, bytes);
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = in.get();
      value |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }
}
