package dev.keel.protocol.codec;

import dev.keel.protocol.Bytes;

/**
 * Takes a value field by field. A message's length comes before it, so each value is written twice:
 * to a {@link Ruler}, which learns the lengths, and then to a {@link Pen}.
 */
interface Output {
  void varint(long number);

  void raw(Bytes bytes);

  /** Opens a field that holds all that is written until the result is passed to {@link #end}. */
  int begin(int field);

  void end(int begun);

  default void number(int field, long number) {
    varint(Wire.tag(field, Wire.VARINT));
    varint(number);
  }

  default void bytes(int field, Bytes bytes) {
    varint(Wire.tag(field, Wire.DELIMITED));
    varint(bytes.length());
    raw(bytes);
  }
}
