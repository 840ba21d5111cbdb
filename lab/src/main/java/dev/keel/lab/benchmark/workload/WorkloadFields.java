package dev.keel.lab.benchmark.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one JSON object of a workload file. It notes which were read, to reject the others.
 */
final class WorkloadFields {
  private final JsonNode object;
  private final String where;
  private final Set<String> known = new HashSet<>();

  WorkloadFields(JsonNode object, String where) {
    this.object = object;
    this.where = where;
    if (!object.isObject()) {
      throw new IllegalArgumentException("Expected a JSON object" + where + ".");
    }
  }

  String text(String name, String otherwise) {
    JsonNode value = get(name);
    require(value == null || value.isTextual(), name, "text");
    return value == null ? otherwise : value.textValue();
  }

  /** A number within bounds. With no default, the field is required. */
  double number(String name, @Nullable Double otherwise, double least, double most) {
    JsonNode value = get(name);
    if (value == null && otherwise != null) {
      return otherwise;
    }
    String bounds =
        most == Double.MAX_VALUE ? "of at least " + least : "from " + least + " to " + most;
    require(
        value != null
            && value.isNumber()
            && value.doubleValue() >= least
            && value.doubleValue() <= most,
        name,
        "a number " + bounds);
    return requireNonNull(value).doubleValue();
  }

  boolean flag(String name) {
    JsonNode value = get(name);
    require(value == null || value.isBoolean(), name, "true or false");
    return value != null && value.booleanValue();
  }

  double nonNegative(String name) {
    return number(name, 0.0, 0, Double.MAX_VALUE);
  }

  double share(String name) {
    return number(name, 0.0, 0, 1);
  }

  long seed(String name, long otherwise) {
    JsonNode value = get(name);
    require(
        value == null || (value.isIntegralNumber() && value.canConvertToLong()),
        name,
        "a whole number");
    return value == null ? otherwise : value.longValue();
  }

  int count(String name, int otherwise, int least, int most) {
    JsonNode value = get(name);
    return value == null ? otherwise : whole(value, name, least, most);
  }

  WeightedValues mix(String name, int otherwise, int least, int most) {
    JsonNode value = get(name);
    if (value == null || !value.isArray()) {
      return WeightedValues.of(count(name, otherwise, least, most));
    }
    List<WeightedValues.Part> parts = new ArrayList<>();
    for (JsonNode pair : value) {
      require(
          pair.isArray()
              && pair.size() == 2
              && pair.get(1).isNumber()
              && pair.get(1).doubleValue() >= 0,
          name,
          "a number, or a list of [value, weight] pairs");
      parts.add(
          new WeightedValues.Part(
              whole(pair.get(0), name, least, most), pair.get(1).doubleValue()));
    }
    require(
        parts.stream().anyMatch(part -> part.weight() > 0), name, "a list with some weight in it");
    return new WeightedValues(parts);
  }

  <E extends Enum<E>> E choice(String name, E otherwise, List<E> allowed) {
    Map<String, E> choices = new LinkedHashMap<>();
    for (E each : allowed) {
      choices.put(each.name().toLowerCase(Locale.ROOT), each);
    }
    String given = text(name, otherwise.name().toLowerCase(Locale.ROOT));
    require(
        choices.containsKey(given),
        name,
        "one of " + String.join(", ", choices.keySet()) + ", not '" + given + "'");
    return requireNonNull(choices.get(given));
  }

  <T> List<T> objects(String name, Function<WorkloadFields, T> read) {
    JsonNode value = get(name);
    require(value == null || value.isArray(), name, "a list");
    List<T> items = new ArrayList<>();
    for (int i = 0; value != null && i < value.size(); i++) {
      items.add(new WorkloadFields(value.get(i), " in " + name + "[" + i + "]").readAll(read));
    }
    return items;
  }

  /** Reads the object, and rejects it if it has a field that was not asked for. */
  <T> T readAll(Function<WorkloadFields, T> read) {
    T result = read.apply(this);
    for (String name : object.properties().stream().map(Map.Entry::getKey).toList()) {
      if (!known.contains(name)) {
        throw new IllegalArgumentException("Unknown field '" + name + "'" + where + ".");
      }
    }
    return result;
  }

  void require(boolean holds, String name, String what) {
    if (!holds) {
      throw new IllegalArgumentException("'" + name + "'" + where + " must be " + what + ".");
    }
  }

  private int whole(JsonNode value, String name, int least, int most) {
    boolean fits =
        value.isIntegralNumber()
            && value.canConvertToInt()
            && value.intValue() >= least
            && value.intValue() <= most;
    require(
        fits,
        name,
        "a whole number "
            + (most == Integer.MAX_VALUE
                ? "of at least " + least
                : "from " + least + " to " + most));
    return value.intValue();
  }

  private @Nullable JsonNode get(String name) {
    known.add(name);
    return object.get(name);
  }
}
