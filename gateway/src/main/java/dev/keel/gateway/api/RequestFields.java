package dev.keel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.RoutedRequest;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The fields of a body, of an object inside it, or of a query. A null counts as absent. A field
 * that is unknown, or of the wrong type, is refused by its name and never guessed at.
 */
final class RequestFields {
  private final JsonNode object;
  private final String prefix;
  private final boolean allText;

  private RequestFields(JsonNode object, String prefix, boolean allText, String... known) {
    this.object = object;
    this.prefix = prefix;
    this.allText = allText;
    for (var field : object.properties()) {
      if (!Arrays.asList(known).contains(field.getKey())) {
        String advice = known.length == 0 ? "leave it out" : "use " + String.join(", ", known);
        throw bad(field.getKey(), "is not known here: " + advice);
      }
    }
  }

  static RequestFields ofBody(RoutedRequest request, String... known) {
    return ofJson("The body", request.body(), known);
  }

  /** A refusal calls the text {@code subject}. */
  static RequestFields ofJson(String subject, Bytes json, String... known) {
    JsonNode tree = JsonBodyParser.parse(subject, json);
    if (!tree.isObject()) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, subject + " must be a JSON object.");
    }
    return new RequestFields(tree, "", false, known);
  }

  static RequestFields ofQuery(RoutedRequest request, String... known) {
    ObjectNode query = JsonNodeFactory.instance.objectNode();
    request.query().forEach((name, values) -> query.put(name, String.join(",", values)));
    return new RequestFields(query, "", true, known);
  }

  Optional<String> text(String name) {
    return field(name).map(node -> text(name, node));
  }

  Optional<Long> number(String name) {
    return field(name).map(node -> number(name, node));
  }

  /** A time, which is negative before 1970. */
  OptionalLong millis(String name) {
    JsonNode node = field(name).orElse(null);
    if (node == null) {
      return OptionalLong.empty();
    }
    if (!node.isIntegralNumber() || !node.canConvertToLong()) {
      throw bad(name, "must be a whole number of milliseconds since 1970");
    }
    return OptionalLong.of(node.longValue());
  }

  boolean hasBytes(String name) {
    return object.hasNonNull(name) || object.hasNonNull(name + "Base64");
  }

  boolean flag(String name) {
    Optional<JsonNode> node = field(name);
    if (node.isPresent()
        && !((allText || node.get().isBoolean()) && node.get().asText().matches("true|false"))) {
      throw bad(name, "must be true or false");
    }
    return node.isPresent() && node.get().asBoolean();
  }

  /** What is given as text under {@code name}, or as base64 under the name with that ending. */
  Bytes bytes(String name) {
    String encodedName = name + "Base64";
    Optional<String> text = text(name);
    Optional<String> encoded = text(encodedName);
    if (text.isPresent() == encoded.isPresent()) {
      throw bad(name, "or '" + encodedName + "' must be given, but not both");
    }
    try {
      return text.map(Bytes::utf8)
          .orElseGet(() -> Bytes.wrap(Base64.getDecoder().decode(encoded.orElseThrow())));
    } catch (IllegalArgumentException e) {
      throw bad(encodedName, "must be base64");
    }
  }

  Map<String, String> textsByName(String name) {
    JsonNode given = field(name).orElseGet(JsonNodeFactory.instance::objectNode);
    if (!given.isObject()) {
      throw bad(name, "must be an object");
    }
    Map<String, String> texts = new LinkedHashMap<>();
    for (var entry : given.properties()) {
      texts.put(unicode(name, entry.getKey()), text(name + "." + entry.getKey(), entry.getValue()));
    }
    return texts;
  }

  List<String> texts(String name) {
    return elements(name, this::text);
  }

  List<RequestFields> objects(String name, String... known) {
    return elements(
        name,
        (place, node) -> {
          if (!node.isObject()) {
            throw bad(place, "must be an object");
          }
          return new RequestFields(node, prefix + place + ".", false, known);
        });
  }

  /** The same for an array that may be empty, or absent. */
  List<RequestFields> objectsIfAny(String name, String... known) {
    boolean none = field(name).map(node -> node.isArray() && node.isEmpty()).orElse(true);
    return none ? List.of() : objects(name, known);
  }

  /** Such as {@code records[2].key}. */
  String placeOf(String name) {
    return prefix + name;
  }

  KeelException missing(String name) {
    return bad(name, "must be given");
  }

  KeelException bad(String name, String complaint) {
    String shown = name.length() > 40 ? name.substring(0, 40) + "..." : name;
    return KeelException.refused(
        ErrorCode.BAD_REQUEST, "'" + placeOf(shown) + "' " + complaint + ".");
  }

  private <T> List<T> elements(String name, BiFunction<String, JsonNode, T> read) {
    JsonNode array = field(name).orElseThrow(() -> missing(name));
    if (!array.isArray() || array.isEmpty()) {
      throw bad(name, "must be an array that is not empty");
    }
    return IntStream.range(0, array.size())
        .mapToObj(i -> read.apply(name + "[" + i + "]", array.get(i)))
        .toList();
  }

  private Optional<JsonNode> field(String name) {
    return Optional.ofNullable(object.get(name)).filter(node -> !node.isNull());
  }

  private String text(String name, JsonNode node) {
    if (!node.isTextual()) {
      throw bad(name, "must be text");
    }
    return unicode(name, node.textValue());
  }

  private long number(String name, JsonNode node) {
    String digits = node.asText();
    if (!(allText || node.isIntegralNumber())
        || !digits.matches("\\d{1,19}")
        || Long.parseUnsignedLong(digits) < 0) {
      throw bad(name, "must be a whole number from 0 to 2^63 - 1");
    }
    return Long.parseLong(digits);
  }

  /** JSON can spell half of a surrogate pair, which UTF-8 would turn into a question mark. */
  private String unicode(String name, String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw bad(name, "must be valid Unicode");
    }
    return text;
  }
}
