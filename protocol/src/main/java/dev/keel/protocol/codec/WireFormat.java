package dev.keel.protocol.codec;

/** The constants and arithmetic of the Protocol Buffers wire format. */
final class WireFormat {
  static final int VARINT = 0;
  static final int FIXED64 = 1;
  static final int DELIMITED = 2;
  static final int FIXED32 = 5;
  static final int TYPE_BITS = 3;

  /** How deeply messages may nest. It keeps hostile input from overflowing the stack. */
  static final int MAX_DEPTH = 64;

  private WireFormat() {}

  static long tag(int field, int type) {
    return (long) field << TYPE_BITS | type;
  }

  static long zigzag(long number) {
    return (number << 1) ^ (number >> 63);
  }

  static long unzigzag(long number) {
    return (number >>> 1) ^ -(number & 1);
  }

  static int varintBytes(long number) {
    return (Long.SIZE - Long.numberOfLeadingZeros(number | 1) + 6) / 7;
  }
}
