package dev.keel.protocol.codec;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record. A {@link CompiledRecordCodec} holds each as a constant, and the JIT
 * trusts the fields of a record, so these calls fold down to those of the one shape.
 */
public record RecordField(
    Class<?> owner, int number, String name, Class<?> type, Shape shape, boolean nullable) {
  static List<RecordField> allOf(Class<?> record) {
    List<RecordField> all = new ArrayList<>();
    for (RecordComponent each : record.getRecordComponents()) {
      Shape shape = Shapes.of(each.getGenericType());
      all.add(
          new RecordField(
              record, all.size() + 1, each.getName(), each.getType(), shape, isNullable(each)));
    }
    return List.copyOf(all);
  }

  static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  /** Whether it must be written: it need not be where a reader would assume the same value. */
  public boolean mustWrite(@Nullable Object value) {
    return nullable ? value != null : value == null || !shape.isZero(value);
  }

  public void write(WireOutput out, int field, @Nullable Object value) {
    if (value == null) {
      throw unset();
    }
    shape.write(out, field, value);
  }

  public Object read(WireInput in) {
    return shape.read(in);
  }

  /** What was read, or if that is null, what a missing field stands for. */
  public @Nullable Object orDefault(@Nullable Object read) {
    return read != null || nullable ? read : zero();
  }

  String describe(Schema schema) {
    return name + " " + shape.describe(schema) + (nullable ? "?" : "");
  }

  private Object zero() {
    Object zero = shape.zero();
    if (zero == null) {
      throw new MalformedException("The field '" + name + "' is missing.");
    }
    return zero;
  }

  private NullPointerException unset() {
    return new NullPointerException(owner.getName() + "." + name + " is null.");
  }
}
