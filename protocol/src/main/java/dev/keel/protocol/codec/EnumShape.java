package dev.keel.protocol.codec;

import java.util.List;
import java.util.stream.Collectors;

/** An enum, as its ordinal. */
record EnumShape(List<?> constants) implements Shape {
  @Override
  @SuppressWarnings("EnumOrdinal") // The order of an encoded enum is part of the format.
  public void write(Output out, int field, Object value) {
    out.number(field, ((Enum<?>) value).ordinal());
  }

  @Override
  public Object read(Input in) {
    long ordinal = in.number();
    if (ordinal < 0 || ordinal >= constants.size()) {
      throw new MalformedException("There is no constant number " + ordinal + ".");
    }
    return constants.get((int) ordinal);
  }

  @Override
  public Object zero() {
    return constants.getFirst();
  }

  @Override
  public boolean isZero(Object value) {
    return value.equals(zero());
  }

  @Override
  public String describe(Schema schema) {
    return constants.stream()
        .map(constant -> ((Enum<?>) constant).name())
        .collect(Collectors.joining(", ", "enum(", ")"));
  }
}
