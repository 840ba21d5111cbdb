package dev.keel.protocol.codec;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Tag;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A sealed interface, as a message with one field, whose number is the {@link Tag} of the record in
 * it.
 */
final class OneOfShape implements MessageShape {
  private record Variant(Class<?> type, int field, MessageShape shape) {}

  private final Class<?> sealedType;

  @SuppressWarnings("IdentityHashMapUsage") // Classes are equal only to themselves.
  private final Map<Class<?>, Variant> byType = new IdentityHashMap<>();

  private final Variant[] variants;
  private final int[] fields;

  OneOfShape(Class<?> type) {
    this.sealedType = type;
    Map<Integer, Variant> byField = new TreeMap<>();
    addLeavesOf(type, byField);
    this.variants = byField.values().toArray(new Variant[0]);
    this.fields = byField.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  private void addLeavesOf(Class<?> type, Map<Integer, Variant> byField) {
    if (type.isSealed() && type.isInterface()) {
      for (Class<?> permitted : type.getPermittedSubclasses()) {
        addLeavesOf(permitted, byField);
      }
    } else if (!byType.containsKey(type)) {
      int field = Shapes.tagOf(type, 1);
      Variant variant = new Variant(type, field, Shapes.message(type));
      byType.put(type, variant);
      Variant duplicate = byField.put(field, variant);
      if (duplicate != null) {
        throw new IllegalArgumentException(
            "%s and %s have the same tag in %s: change that of the newer."
                .formatted(duplicate.type().getName(), type.getName(), sealedType.getSimpleName()));
      }
    }
  }

  @Override
  public void writeFields(WireOutput out, Object value) {
    Variant variant = requireNonNull(byType.get(value.getClass()));
    variant.shape().write(out, variant.field(), value);
  }

  @Override
  public Object readFields(WireInput in) {
    Object value = null;
    boolean empty = !in.hasMore();
    while (in.hasMore()) {
      int index = Arrays.binarySearch(fields, in.nextField());
      if (index >= 0) {
        value = variants[index].shape().read(in);
      } else {
        in.skip();
      }
    }
    if (value == null) {
      throw empty
          ? new MalformedException(
              "An empty message is no kind of " + sealedType.getSimpleName() + ".")
          : unknown();
    }
    return value;
  }

  /** The record that a message begins with, which is the only one if this encoded it. */
  Class<?> kindOf(WireInput in) {
    int index = Arrays.binarySearch(fields, in.nextField());
    if (index < 0) {
      throw unknown();
    }
    return variants[index].type();
  }

  private MalformedException unknown() {
    return new UnknownTagException("This is no known kind of " + sealedType.getSimpleName() + ".");
  }

  @Override
  public String describe(Schema schema) {
    return schema.declare(
        sealedType,
        "oneof",
        () -> {
          for (Variant variant : variants) {
            schema.addMember(sealedType, variant.field(), variant.shape().describe(schema));
          }
        });
  }
}
