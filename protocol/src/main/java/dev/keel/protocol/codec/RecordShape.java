package dev.keel.protocol.codec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record, as a message with a field for each component. */
final class RecordShape implements MessageShape {
  private record Layout(Constructor constructor, List<Component> components) {}

  private final Class<?> type;

  // Derived on first use, so a type may contain itself and start-up pays only for what it sends.
  // Threads that race derive equal layouts.
  private volatile @Nullable Layout layout;

  RecordShape(Class<?> type) {
    this.type = type;
  }

  @Override
  public void writeFields(Output out, Object value) {
    List<Component> components = layout().components();
    for (int i = 0; i < components.size(); i++) {
      components.get(i).write(out, i + 1, value);
    }
  }

  @Override
  public Object readFields(Input in) {
    List<Component> components = layout().components();
    @Nullable Object[] values = new Object[components.size()];
    while (in.hasMore()) {
      int index = in.nextField() - 1;
      if (index < values.length) {
        values[index] = components.get(index).shape().read(in);
      } else {
        in.skip();
      }
    }
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        values[i] = components.get(i).whenMissing();
      }
    }
    return layout().constructor().make(values);
  }

  @Override
  public String describe(Schema schema) {
    schema.mention(this);
    return type.getSimpleName();
  }

  @Override
  public String define(Schema schema) {
    StringBuilder text = new StringBuilder("record " + type.getSimpleName() + "\n");
    int field = 1;
    for (Component component : layout().components()) {
      text.append("  " + field++ + " " + component.describe(schema) + "\n");
    }
    return text.toString();
  }

  private Layout layout() {
    Layout known = layout;
    if (known == null) {
      known = new Layout(Constructor.of(type), Component.allOf(type));
      layout = known;
    }
    return known;
  }
}
