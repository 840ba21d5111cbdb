package dev.keel.protocol.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One component of a record. */
record Component(String name, Shape shape, boolean nullable, MethodHandle accessor) {
  static List<Component> allOf(Class<?> type) {
    List<Component> all = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Shape shape = Shapes.of(component.getGenericType());
      MethodHandle accessor = handle(component.getAccessor());
      all.add(new Component(component.getName(), shape, isNullable(component), accessor));
    }
    return List.copyOf(all);
  }

  static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static MethodHandle handle(Method accessor) {
    try {
      accessor.setAccessible(true);
      return MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException(accessor + " cannot be called.", e);
    }
  }

  @Nullable Object of(Object owner) {
    try {
      return (Object) accessor.invokeExact(owner);
    } catch (Throwable e) {
      throw new IllegalStateException("The accessor of " + name + " failed.", e);
    }
  }

  /** Writes nothing where a reader would assume the same value. */
  void write(Output out, int field, Object owner) {
    Object value = of(owner);
    if (value == null) {
      if (!nullable) {
        throw new NullPointerException(owner.getClass().getName() + "." + name + " is null.");
      }
    } else if (nullable || !value.equals(shape.zero())) {
      shape.write(out, field, value);
    }
  }

  @Nullable Object whenMissing() {
    if (nullable) {
      return null;
    }
    Object zero = shape.zero();
    if (zero == null) {
      throw new MalformedException("The field '" + name + "' is missing.");
    }
    return zero;
  }

  String describe(Schema schema) {
    return name + ": " + shape.describe(schema) + (nullable ? "?" : "");
  }
}
