package dev.keel.protocol.search;

/**
 * A place in a search's order: the highest weight first, and then by name.
 *
 * @param weight a topic's write rate, or a group's urgency
 */
public record SortKey(long weight, String name) implements Comparable<SortKey> {
  /** Comes before every topic and group. */
  public static final SortKey FIRST = new SortKey(Long.MAX_VALUE, "");

  @Override
  public int compareTo(SortKey other) {
    return weight == other.weight ? name.compareTo(other.name) : Long.compare(other.weight, weight);
  }
}
