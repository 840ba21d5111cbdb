package dev.keel.storage.format;

import java.nio.ByteBuffer;

/** Unsigned variable-length integers, seven bits to a byte, for metadata that is kept in bulk. */
public final class Varint {
  private Varint() {}

  public static void put(ChunkWriter out, long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      out.putByte((int) rest | 0x80);
    }
    out.putByte((int) rest);
  }

  public static long get(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = in.get();
      value |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }

  public static int getInt(ByteBuffer in) {
    return Math.toIntExact(get(in));
  }
}
