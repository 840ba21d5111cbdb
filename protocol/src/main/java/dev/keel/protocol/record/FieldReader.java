package dev.keel.protocol.record;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;

/** Reads the fields and varints that {@link RecordPacker} writes, and refuses malformed ones. */
final class FieldReader {
  private final Bytes packed;
  private int position;
  private boolean wasNull;

  FieldReader(Bytes packed) {
    this.packed = packed;
  }

  int position() {
    return position;
  }

  boolean hasMore() {
    return position < packed.length();
  }

  /** A null field is returned as an empty one. {@link #wasNull} tells the two apart. */
  Bytes field() {
    int length = 0;
    for (int shift = 0; shift < 28 && hasMore(); shift += 7) {
      byte part = nextByte();
      length |= (part & 0x7f) << shift;
      if (part >= 0) {
        if (length > packed.length() - position) {
          break;
        }
        wasNull = shift > 0 && length == 0;
        position += length;
        return length == 0 ? Bytes.EMPTY : packed.slice(position - length, length);
      }
    }
    throw malformed();
  }

  boolean wasNull() {
    return wasNull;
  }

  long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && hasMore(); shift += 7) {
      byte part = nextByte();
      value |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return value;
      }
    }
    throw malformed();
  }

  static KeelException malformed() {
    return KeelException.refused(ErrorCode.BAD_REQUEST, "The records are not packed properly.");
  }

  private byte nextByte() {
    return packed.array()[packed.offset() + position++];
  }
}
