package dev.keel.protocol.codec;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A map, as a list of its entries in their order. */
final class MapShape implements Shape {
  private static final SequencedMap<?, ?> EMPTY =
      Collections.unmodifiableSequencedMap(new LinkedHashMap<>());

  private final ListShape entries;

  MapShape(Shape keys, Shape values) {
    this.entries = new ListShape(new EntryShape(keys, values));
  }

  @Override
  public void write(WireOutput out, int field, Object value) {
    entries.write(out, field, Arrays.asList(((Map<?, ?>) value).entrySet().toArray()));
  }

  @Override
  public Object read(WireInput in) {
    List<?> items = entries.read(in);
    SequencedMap<Object, Object> map = LinkedHashMap.newLinkedHashMap(items.size());
    for (Object item : items) {
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) item;
      map.put(entry.getKey(), entry.getValue());
    }
    return Collections.unmodifiableSequencedMap(map);
  }

  @Override
  public Object zero() {
    return EMPTY;
  }

  @Override
  public boolean isZero(Object value) {
    return ((Map<?, ?>) value).isEmpty();
  }

  @Override
  public String describe(Schema schema) {
    return "map<" + entries.element().describe(schema) + ">";
  }

  private record EntryShape(Shape keys, Shape values) implements Shape {
    private static final int KEY = 1;
    private static final int VALUE = 2;

    @Override
    public void write(WireOutput out, int field, Object value) {
      Map.Entry<?, ?> entry = (Map.Entry<?, ?>) value;
      int message = out.begin();
      values.write(out, VALUE, entry.getValue());
      keys.write(out, KEY, entry.getKey());
      out.end(field, message);
    }

    @Override
    public Object read(WireInput in) {
      int outer = in.enter();
      Object key = keys.zero();
      Object value = values.zero();
      while (in.hasMore()) {
        switch (in.nextField()) {
          case KEY -> key = keys.read(in);
          case VALUE -> value = values.read(in);
          default -> in.skip();
        }
      }
      in.leave(outer);
      if (key == null || value == null) {
        throw new MalformedException("An entry of a map lacks its key or its value.");
      }
      return Map.entry(key, value);
    }

    @Override
    public String describe(Schema schema) {
      return keys.describe(schema) + "," + values.describe(schema);
    }
  }
}
