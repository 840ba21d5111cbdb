package dev.keel.kafka;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Kafka's messages keep their topics in hash tables that take cubic time for names with one hash
 * code. So a topic enters such a table under an alias, and then gets its name back. The table can
 * still be walked and written, but not searched or added to.
 */
final class TopicAliases {
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private TopicAliases() {}

  /** The aliases of different numbers differ, and their hash codes are spread evenly. */
  static String of(int number) {
    return Long.toHexString(number * SPREAD);
  }

  /** Puts all the topics into a table that is empty. */
  static <T> void fill(
      Collection<T> table, List<T> topics, Function<T, String> name, BiConsumer<T, String> rename) {
    List<String> names = topics.stream().map(name).toList();
    for (int i = 0; i < topics.size(); i++) {
      rename.accept(topics.get(i), of(i));
      table.add(topics.get(i));
    }
    for (int i = 0; i < topics.size(); i++) {
      rename.accept(topics.get(i), names.get(i));
    }
  }
}
