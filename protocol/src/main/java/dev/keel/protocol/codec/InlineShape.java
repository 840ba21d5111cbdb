package dev.keel.protocol.codec;

import static java.util.Objects.requireNonNull;

/** A record that only gives a type to one value, as that value. */
record InlineShape(Constructor constructor, Component only) implements Shape {
  @Override
  public void write(Output out, int field, Object value) {
    only.shape().write(out, field, requireNonNull(only.of(value), only.name()));
  }

  @Override
  public Object read(Input in) {
    return constructor.make(new Object[] {only.shape().read(in)});
  }

  @Override
  public String describe(Schema schema) {
    return constructor.name() + "(" + only.shape().describe(schema) + ")";
  }
}
