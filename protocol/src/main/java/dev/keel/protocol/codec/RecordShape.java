package dev.keel.protocol.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record, as a message with a field for each component. */
final class RecordShape implements MessageShape {
  private record Layout(CompiledRecordCodec code, List<RecordField> components) {}

  private final Class<?> type;

  // Derived on first use, so a type may contain itself and start-up pays only for what it sends.
  // Threads that race derive equal layouts.
  private volatile @Nullable Layout layout;

  RecordShape(Class<?> type) {
    this.type = type;
  }

  @Override
  public void writeFields(WireOutput out, Object value) {
    layout().code().write(out, 0, value);
  }

  @Override
  public Object readFields(WireInput in) {
    return layout().code().read(in);
  }

  @Override
  public String describe(Schema schema) {
    return schema.declare(
        type,
        "record",
        () ->
            layout()
                .components()
                .forEach(field -> schema.addMember(type, field.number(), field.describe(schema))));
  }

  private Layout layout() {
    Layout known = layout;
    if (known == null) {
      List<RecordField> components = RecordField.allOf(type);
      known = new Layout(RecordCompiler.message(type, components), components);
      layout = known;
    }
    return known;
  }
}
