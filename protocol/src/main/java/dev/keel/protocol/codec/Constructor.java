package dev.keel.protocol.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record's canonical constructor, whose checks therefore guard all that is decoded. */
record Constructor(String name, MethodHandle handle) {
  static Constructor of(Class<?> type) {
    Class<?>[] parameters =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      var canonical = type.getDeclaredConstructor(parameters);
      canonical.setAccessible(true);
      return new Constructor(
          type.getSimpleName(),
          MethodHandles.lookup()
              .unreflectConstructor(canonical)
              .asType(MethodType.genericMethodType(parameters.length))
              .asSpreader(Object[].class, parameters.length));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " cannot be constructed.", e);
    }
  }

  Object make(@Nullable Object[] values) {
    try {
      return (Object) handle.invokeExact(values);
    } catch (VirtualMachineError | LinkageError e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("Not a valid " + name + ": " + e.getMessage(), e);
    }
  }
}
