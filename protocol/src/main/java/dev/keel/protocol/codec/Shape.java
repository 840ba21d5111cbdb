package dev.keel.protocol.codec;

import org.jspecify.annotations.Nullable;

/** How the values of one Java type are written as a field. */
interface Shape {
  void write(WireOutput out, int field, Object value);

  /** Reads the value of the field that {@code in} has reached. */
  Object read(WireInput in);

  /** What a missing field stands for, or null if one must not be missing. */
  default @Nullable Object zero() {
    return null;
  }

  default boolean isZero(Object value) {
    return false;
  }

  /** The name of this type in a schema. */
  String describe(Schema schema);
}
