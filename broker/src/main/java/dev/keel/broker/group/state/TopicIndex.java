package dev.keel.broker.group.state;

import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A group's topics, found by name or id in a binary search. A join or a sync looks up a thousand,
 * among tens of thousands. It takes 8 bytes a topic, and a short list stays a plain one.
 */
final class TopicIndex extends AbstractList<SubscribedTopic> implements RandomAccess {
  private static final int SHORT = 16;

  private final List<SubscribedTopic> topics;
  private final int[] byName;
  private final int[] byId;

  private TopicIndex(List<SubscribedTopic> topics, int[] byName, int[] byId) {
    this.topics = topics;
    this.byName = byName;
    this.byId = byId;
  }

  static List<SubscribedTopic> indexIfLong(List<SubscribedTopic> topics) {
    return topics.size() <= SHORT || topics instanceof TopicIndex
        ? topics
        : new TopicIndex(topics, sort(topics, TopicIndex::nameOf), sort(topics, TopicIndex::idOf));
  }

  /** Negative if there is none. */
  static int indexOf(List<SubscribedTopic> topics, TopicName name) {
    return topics instanceof TopicIndex index
        ? index.search(index.byName, TopicIndex::nameOf, name.value())
        : scan(topics, TopicIndex::nameOf, name.value());
  }

  static int indexOf(List<SubscribedTopic> topics, TopicId id) {
    return topics instanceof TopicIndex index
        ? index.search(index.byId, TopicIndex::idOf, id.value())
        : scan(topics, TopicIndex::idOf, id.value());
  }

  /** Replaces the topic of that name, which may have had another id. */
  static List<SubscribedTopic> replace(List<SubscribedTopic> topics, SubscribedTopic changed) {
    List<SubscribedTopic> updated =
        new ArrayList<>(topics instanceof TopicIndex index ? index.topics : topics);
    SubscribedTopic old = updated.set(indexOf(topics, changed.topic()), changed);
    return topics instanceof TopicIndex index && idOf(old) == idOf(changed)
        ? new TopicIndex(updated, index.byName, index.byId)
        : List.copyOf(updated);
  }

  /** The change must keep each topic's name and id. */
  static List<SubscribedTopic> replaceAll(
      List<SubscribedTopic> topics, UnaryOperator<SubscribedTopic> change) {
    List<SubscribedTopic> updated = topics.stream().map(change).toList();
    return topics instanceof TopicIndex index
        ? new TopicIndex(updated, index.byName, index.byId)
        : updated;
  }

  @Override
  public SubscribedTopic get(int index) {
    return topics.get(index);
  }

  @Override
  public int size() {
    return topics.size();
  }

  private static String nameOf(SubscribedTopic topic) {
    return topic.topic().value();
  }

  private static long idOf(SubscribedTopic topic) {
    return topic.layout().id().value();
  }

  private static <K extends Comparable<K>> int[] sort(
      List<SubscribedTopic> topics, Function<SubscribedTopic, K> key) {
    return IntStream.range(0, topics.size())
        .boxed()
        .sorted(Comparator.comparing(at -> key.apply(topics.get(at))))
        .mapToInt(at -> at)
        .toArray();
  }

  private static <K> int scan(
      List<SubscribedTopic> topics, Function<SubscribedTopic, K> key, K wanted) {
    for (int at = 0; at < topics.size(); at++) {
      if (key.apply(topics.get(at)).equals(wanted)) {
        return at;
      }
    }
    return -1;
  }

  private <K extends Comparable<K>> int search(
      int[] order, Function<SubscribedTopic, K> key, K wanted) {
    int low = 0;
    int high = order.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (key.apply(topics.get(order[middle])).compareTo(wanted) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < order.length && key.apply(topics.get(order[low])).equals(wanted) ? order[low] : -1;
  }
}
