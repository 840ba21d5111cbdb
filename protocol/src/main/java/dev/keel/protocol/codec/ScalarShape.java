package dev.keel.protocol.codec;

import dev.keel.common.Bytes;
import java.util.Locale;

/** The types that hold no others. Numbers are zigzag varints, so that -1 takes one byte. */
enum ScalarShape implements Shape {
  BOOL,
  SINT32,
  SINT64,
  STRING,
  BYTES,
  PACKED_SINT64;

  private static final long[] NO_LONGS = {};

  @Override
  public void write(WireOutput out, int field, Object value) {
    switch (this) {
      case BOOL -> out.write(field, (boolean) value);
      case SINT32 -> out.write(field, (int) value);
      case SINT64 -> out.write(field, (long) value);
      case STRING -> out.bytes(field, Bytes.utf8((String) value));
      case BYTES -> out.bytes(field, (Bytes) value);
      case PACKED_SINT64 -> writeLongs(out, field, (long[]) value);
    }
  }

  @Override
  public Object read(WireInput in) {
    return switch (this) {
      case BOOL -> in.readBoolean();
      case SINT32 -> in.readInt();
      case SINT64 -> in.readLong();
      case STRING -> text(in.bytes());
      case BYTES -> in.bytesToKeep();
      case PACKED_SINT64 -> readLongs(in);
    };
  }

  @Override
  public Object zero() {
    return switch (this) {
      case BOOL -> false;
      case SINT32 -> 0;
      case SINT64 -> 0L;
      case STRING -> "";
      case BYTES -> Bytes.EMPTY;
      case PACKED_SINT64 -> NO_LONGS;
    };
  }

  @Override
  public boolean isZero(Object value) {
    return this == BYTES ? ((Bytes) value).length() == 0 : value.equals(zero());
  }

  @Override
  public String describe(Schema schema) {
    return name().toLowerCase(Locale.ROOT);
  }

  private static String text(Bytes bytes) {
    String text = bytes.toUtf8();
    // Decoding turns a bad sequence into U+FFFD, which good text may also hold.
    if (text.indexOf(0xFFFD) >= 0 && !Bytes.utf8(text).equals(bytes)) {
      throw new MalformedException("A string is not UTF-8.");
    }
    return text;
  }

  private static void writeLongs(WireOutput out, int field, long[] numbers) {
    int run = out.begin();
    for (int i = numbers.length - 1; i >= 0; i--) {
      out.varint(WireFormat.zigzag(numbers[i]));
    }
    out.end(field, run);
  }

  private static long[] readLongs(WireInput in) {
    int outer = in.enter();
    int count = in.varintsLeft();
    in.chargeHeap((long) count * Long.BYTES);
    long[] numbers = new long[count];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = WireFormat.unzigzag(in.varint());
    }
    in.leave(outer);
    return numbers;
  }
}
