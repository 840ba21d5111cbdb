package dev.keel.lab.checker.file;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The fields of one JSON object. One that is missing, or of the wrong type, is an error. */
record HistoryLine(JsonNode json) {
  boolean has(String field) {
    return json.hasNonNull(field);
  }

  String text(String field) {
    return get(field, JsonNode::isTextual, "a text").textValue();
  }

  String text(String field, String otherwise) {
    return has(field) ? text(field) : otherwise;
  }

  long number(String field) {
    return get(field, JsonNode::isIntegralNumber, "a whole number").longValue();
  }

  <E extends Enum<E>> E choice(String field, Class<E> kind) {
    String text = text(field);
    return Stream.of(kind.getEnumConstants())
        .filter(constant -> constant.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> wrong(field, "one of " + Arrays.toString(kind.getEnumConstants())));
  }

  HistoryLine object(String field) {
    return new HistoryLine(get(field, JsonNode::isObject, "an object"));
  }

  List<String> fields() {
    return json.properties().stream().map(Map.Entry::getKey).toList();
  }

  <T> List<T> list(String field, Function<JsonNode, T> element) {
    return each(get(field, JsonNode::isArray, "a list"), element);
  }

  static <T> List<T> each(JsonNode list, Function<JsonNode, T> element) {
    List<T> all = new ArrayList<>(list.size());
    list.forEach(json -> all.add(element.apply(json)));
    return List.copyOf(all);
  }

  static IllegalArgumentException wrong(String field, String wanted) {
    return new IllegalArgumentException("\"%s\" must be %s.".formatted(field, wanted));
  }

  private JsonNode get(String field, Predicate<JsonNode> fits, String wanted) {
    JsonNode value = json.path(field);
    if (!fits.test(value)) {
      throw wrong(field, wanted);
    }
    return value;
  }
}
