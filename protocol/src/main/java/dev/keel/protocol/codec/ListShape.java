package dev.keel.protocol.codec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * A list, as a message whose field 1 repeats. That costs two bytes more than a bare repeated field,
 * and lets a list go wherever any other value can.
 */
record ListShape(Shape element) implements Shape {
  private static final int ELEMENT = 1;

  @Override
  public void write(Output out, int field, Object value) {
    int list = out.begin(field);
    for (Object item : (Collection<?>) value) {
      element.write(out, ELEMENT, item);
    }
    out.end(list);
  }

  @Override
  public List<?> read(Input in) {
    int outer = in.enter();
    List<Object> items = new ArrayList<>();
    while (in.hasMore()) {
      if (in.nextField() == ELEMENT) {
        items.add(element.read(in));
      } else {
        in.skip();
      }
    }
    in.leave(outer);
    return Collections.unmodifiableList(items);
  }

  @Override
  public Object zero() {
    return List.of();
  }

  @Override
  public String describe(Schema schema) {
    return "list<" + element.describe(schema) + ">";
  }
}
