package dev.keel.protocol.codec;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Tag;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An enum, as its constant's {@link Tag}. */
final class EnumShape implements Shape {
  private final Class<?> type;
  private final SortedMap<Long, Enum<?>> byTag = new TreeMap<>();
  private final Map<Object, Long> tags = new HashMap<>();

  private @Nullable Enum<?> fallback;

  EnumShape(Class<?> type) {
    this.type = type;
    for (Object each : type.getEnumConstants()) {
      Enum<?> constant = (Enum<?>) each;
      long tag = Shapes.tagOf(fieldOf(constant), 0);
      tags.put(constant, tag);
      if (fieldOf(constant).getAnnotation(Tag.class).fallback()) {
        fallback = constant;
      }
      if (byTag.put(tag, constant) != null) {
        throw new IllegalArgumentException(
            "Two constants of %s have tag %d.".formatted(type.getName(), tag));
      }
    }
  }

  @Override
  public void write(WireOutput out, int field, Object value) {
    out.number(field, requireNonNull(tags.get(value)));
  }

  @Override
  public Object read(WireInput in) {
    long tag = in.number();
    Object constant = byTag.getOrDefault(tag, fallback);
    if (constant == null) {
      throw new UnknownTagException("There is no constant number " + tag + ".");
    }
    return constant;
  }

  @Override
  public @Nullable Object zero() {
    return byTag.get(0L);
  }

  @Override
  public boolean isZero(Object value) {
    return value.equals(zero());
  }

  @Override
  public String describe(Schema schema) {
    return schema.declare(
        type,
        "enum",
        () -> byTag.forEach((tag, constant) -> schema.addMember(type, tag, constant.name())));
  }

  private static Field fieldOf(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new LinkageError("Every constant of an enum is a field.", e);
    }
  }
}
