package dev.keel.protocol.codec;

/** A record that only gives a type to one value, as that value. */
record InlineShape(String name, Component only, RecordCode code) implements Shape {
  @Override
  public void write(Output out, int field, Object value) {
    code.write(out, field, value);
  }

  @Override
  public Object read(Input in) {
    return code.read(in);
  }

  @Override
  public String describe(Schema schema) {
    return name + "(" + only.shape().describe(schema) + ")";
  }
}
