package dev.keel.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.common.Bytes;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keel.v1.Record;
import org.jspecify.annotations.Nullable;

/**
 * Builds a value of any type that has a codec, from an input. It prefers values that it has been
 * shown, such as a live topic's id or a member's token, so that a request gets past the first
 * checks.
 */
final class ValueGenerator {
  private static final int MAX_KNOWN_PER_TYPE = 16;
  private static final int MAX_DEPTH = 10;

  private final Map<Class<?>, List<Object>> known = new HashMap<>();

  /** Remembers a value and all the records in it. */
  void learn(@Nullable Object value) {
    switch (value) {
      case Collection<?> items -> items.forEach(this::learn);
      case Map<?, ?> map -> learn(List.of(map.keySet(), map.values()));
      case Record record -> {
        List<Object> same = known.computeIfAbsent(record.getClass(), type -> new ArrayList<>());
        if (!same.contains(record)) {
          if (same.size() == MAX_KNOWN_PER_TYPE) {
            same.remove(MAX_KNOWN_PER_TYPE / 2);
          }
          same.add(record);
        }
        for (RecordComponent component : record.getClass().getRecordComponents()) {
          learn(valueOf(component, record));
        }
      }
      case null, default -> {}
    }
  }

  /** Empty if a constructor refused its arguments, as it would in a decoder. */
  <T> Optional<T> generate(Class<T> type, FuzzInput input) {
    try {
      return Optional.of(type.cast(build(type, templateFor(type, input), input, 0)));
    } catch (InvocationTargetException refused) {
      return Optional.empty();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type.getName(), e);
    }
  }

  /** The records of a sealed interface. */
  static List<Class<?>> variantsOf(Class<?> type) {
    return type.isRecord()
        ? List.of(type)
        : Stream.of(type.getPermittedSubclasses())
            .flatMap(permitted -> variantsOf(permitted).stream())
            .distinct()
            .toList();
  }

  private Object any(Type type, FuzzInput input, int depth) throws ReflectiveOperationException {
    if (type instanceof TypeVariable<?> variable) {
      return any(variable.getBounds()[0], input, depth);
    }
    if (type instanceof ParameterizedType generic) {
      return ofGeneric(generic, input, depth);
    }
    Class<?> plain = (Class<?>) type;
    if (plain == boolean.class || plain == Boolean.class) {
      return input.oneIn(2);
    } else if (plain == int.class || plain == Integer.class) {
      return (int) input.number();
    } else if (plain == long.class || plain == Long.class) {
      return input.number();
    } else if (plain == String.class) {
      return input.oneIn(4)
          ? new String(input.bytes(input.below(16)), UTF_8)
          : "name" + input.below(3);
    } else if (plain == Bytes.class) {
      return input.oneIn(4) ? Bytes.wrap(input.bytes(input.below(64))) : packedRecords(input);
    } else if (plain == long[].class) {
      return LongStream.generate(input::number).limit((1 + input.below(4)) % 4).toArray();
    } else if (plain.isEnum()) {
      return input.oneOf(List.of(plain.getEnumConstants()));
    }
    Class<?> variant = plain.isRecord() ? plain : input.oneOf(variantsOf(plain));
    Object template = templateFor(variant, input);
    return template != null && !input.oneIn(4) ? template : build(variant, template, input, depth);
  }

  /** An input of zeros takes the newest, which is the likeliest to be valid still. */
  private @Nullable Object templateFor(Class<?> type, FuzzInput input) {
    List<Object> same = known.getOrDefault(type, List.of());
    return same.isEmpty() ? null : input.oneOf(same.reversed());
  }

  private Object ofGeneric(ParameterizedType type, FuzzInput input, int depth)
      throws ReflectiveOperationException {
    Class<?> raw = (Class<?>) type.getRawType();
    if (raw != List.class && !Map.class.isAssignableFrom(raw)) {
      return any(raw, input, depth);
    }
    Type[] arguments = type.getActualTypeArguments();
    List<Object> items = new ArrayList<>();
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int left = depth > MAX_DEPTH ? 0 : (1 + input.below(4)) % 4; left > 0; left--) {
      items.add(any(arguments[0], input, depth));
      if (raw != List.class) {
        map.put(items.getLast(), any(arguments[1], input, depth));
      }
    }
    return raw == List.class ? items : map;
  }

  /** With a template, most of the components are the template's. */
  private Object build(Class<?> type, @Nullable Object template, FuzzInput input, int depth)
      throws ReflectiveOperationException {
    if (!type.isRecord()) {
      return build(input.oneOf(variantsOf(type)), null, input, depth);
    }
    if (depth > 2 * MAX_DEPTH) {
      throw new InvocationTargetException(new IllegalArgumentException("nested too deeply"));
    }
    RecordComponent[] components = type.getRecordComponents();
    Object[] arguments = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      if (template != null && !input.oneIn(3)) {
        arguments[i] = valueOf(components[i], template);
      } else if (!components[i].getAnnotatedType().isAnnotationPresent(Nullable.class)
          || !input.oneIn(3)) {
        arguments[i] = any(components[i].getGenericType(), input, depth + 1);
      }
    }
    var constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  /** Well framed, but the headers' field holds anything. */
  private static Bytes packedRecords(FuzzInput input) {
    var packed = new ByteArrayOutputStream();
    for (int fields = 3 * (1 + input.below(3)); fields > 0; fields--) {
      byte[] field = input.bytes(input.below(4));
      packed.write(field.length);
      packed.writeBytes(field);
    }
    return Bytes.wrap(packed.toByteArray());
  }

  private static @Nullable Object valueOf(RecordComponent component, Object record) {
    try {
      var accessor = component.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(component.toString(), e);
    }
  }
}
