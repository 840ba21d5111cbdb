package dev.keel.protocol.codec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list, as a message whose field 1 repeats. That costs two bytes more than a bare repeated field,
 * and lets a list go wherever any other value can.
 */
record ListShape(Shape element) implements Shape {
  private static final int ELEMENT = 1;

  @Override
  public void write(WireOutput out, int field, Object value) {
    List<?> items = (List<?>) value;
    int list = out.begin();
    for (int i = items.size() - 1; i >= 0; i--) {
      element.write(out, ELEMENT, items.get(i));
    }
    out.end(field, list);
  }

  @Override
  public List<?> read(WireInput in) {
    int outer = in.enter();
    Object first = next(in);
    List<?> items = first == null ? List.of() : in.hasMore() ? readRest(in, first) : List.of(first);
    in.leave(outer);
    return items;
  }

  private List<?> readRest(WireInput in, Object first) {
    List<Object> items = new ArrayList<>();
    for (Object item = first; item != null; item = next(in)) {
      items.add(item);
    }
    return List.copyOf(items);
  }

  private @Nullable Object next(WireInput in) {
    while (in.hasMore()) {
      if (in.nextField() == ELEMENT) {
        in.chargeElement();
        return element.read(in);
      }
      in.skip();
    }
    return null;
  }

  @Override
  public boolean isZero(Object value) {
    return ((List<?>) value).isEmpty();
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
