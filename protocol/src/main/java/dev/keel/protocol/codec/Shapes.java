package dev.keel.protocol.codec;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Derives the shape of a Java type. */
final class Shapes {
  private static final Map<Class<?>, Shape> SCALARS =
      Map.of(
          boolean.class, ScalarShape.BOOL,
          Boolean.class, ScalarShape.BOOL,
          int.class, ScalarShape.SINT32,
          Integer.class, ScalarShape.SINT32,
          long.class, ScalarShape.SINT64,
          Long.class, ScalarShape.SINT64,
          String.class, ScalarShape.STRING,
          Bytes.class, ScalarShape.BYTES,
          long[].class, ScalarShape.PACKED_SINT64);

  private static final ClassValue<MessageShape> MESSAGES =
      new ClassValue<>() {
        @Override
        protected MessageShape computeValue(Class<?> type) {
          if (type.isRecord()) {
            return new RecordShape(type);
          }
          if (type.isSealed() && type.isInterface()) {
            return new OneOfShape(type);
          }
          throw unsupported(type);
        }
      };

  private static final ClassValue<Shape> WRAPPERS =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          RecordField only = RecordField.allOf(type).getFirst();
          return new InlineShape(Schema.nameOf(type), only, RecordCompiler.wrapper(type, only));
        }
      };

  private Shapes() {}

  static MessageShape message(Class<?> type) {
    return MESSAGES.get(type);
  }

  static Shape of(Type type) {
    return switch (type) {
      case Class<?> plain -> ofPlain(plain);
      case ParameterizedType generic -> ofGeneric(generic);
      case TypeVariable<?> variable -> of(variable.getBounds()[0]);
      default -> throw unsupported(type);
    };
  }

  static int tagOf(AnnotatedElement variantOrConstant, int lowest) {
    Tag tag = variantOrConstant.getAnnotation(Tag.class);
    if (tag == null || tag.value() < lowest) {
      throw new IllegalArgumentException(
          "%s needs a @Tag of at least %d.".formatted(variantOrConstant, lowest));
    }
    return tag.value();
  }

  private static Shape ofPlain(Class<?> type) {
    Shape scalar = SCALARS.get(type);
    if (scalar != null) {
      return scalar;
    }
    if (type.isEnum()) {
      return new EnumShape(type);
    }
    if (type.isRecord() && isWrapper(type.getRecordComponents())) {
      return WRAPPERS.get(type);
    }
    return message(type);
  }

  private static boolean isWrapper(RecordComponent[] components) {
    return components.length == 1
        && components[0].getName().equals("value")
        && !RecordField.isNullable(components[0]);
  }

  private static Shape ofGeneric(ParameterizedType type) {
    Class<?> raw = (Class<?>) type.getRawType();
    Type[] arguments = type.getActualTypeArguments();
    if (raw == List.class) {
      return new ListShape(of(arguments[0]));
    }
    if (raw == Map.class || raw == SequencedMap.class) {
      return new MapShape(of(arguments[0]), of(arguments[1]));
    }
    return ofPlain(raw);
  }

  private static IllegalArgumentException unsupported(Type type) {
    return new IllegalArgumentException(type.getTypeName() + " has no encoding.");
  }
}
