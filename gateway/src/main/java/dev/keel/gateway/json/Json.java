package dev.keel.gateway.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** Prints records, maps and lists as JSON on one line, leaving out what is null. */
public final class Json {
  private static final ObjectWriter WRITER =
      new JsonMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL).writer();

  private Json() {}

  public static String print(Object value) {
    try {
      return WRITER.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("A " + value.getClass() + " has no JSON form.", e);
    }
  }
}
