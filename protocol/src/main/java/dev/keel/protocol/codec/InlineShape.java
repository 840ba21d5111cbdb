package dev.keel.protocol.codec;

/** A record that only gives a type to one value, as that value. */
record InlineShape(String name, RecordField only, CompiledRecordCodec code) implements Shape {
  @Override
  public void write(WireOutput out, int field, Object value) {
    code.write(out, field, value);
  }

  @Override
  public Object read(WireInput in) {
    return code.read(in);
  }

  @Override
  public String describe(Schema schema) {
    return name + "(" + only.shape().describe(schema) + ")";
  }
}
