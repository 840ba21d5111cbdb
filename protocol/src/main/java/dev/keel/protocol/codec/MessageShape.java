package dev.keel.protocol.codec;

/** A named type that is made of fields, and so can stand alone as well as inside another. */
interface MessageShape extends Shape {
  void writeFields(WireOutput out, Object value);

  Object readFields(WireInput in);

  @Override
  default void write(WireOutput out, int field, Object value) {
    int message = out.begin();
    writeFields(out, value);
    out.end(field, message);
  }

  @Override
  default Object read(WireInput in) {
    int outer = in.enter();
    Object value = readFields(in);
    in.leave(outer);
    return value;
  }
}
