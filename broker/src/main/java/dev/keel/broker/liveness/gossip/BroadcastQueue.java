package dev.keel.broker.liveness.gossip;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What is still worth passing on: the latest word on each subject, for a limited number of
 * tellings. Fresh news goes first.
 */
final class BroadcastQueue<K, V> {
  private static final int MOST_PER_MESSAGE = 64;

  private record Item<V>(V word, int told) {}

  private final SequencedMap<K, Item<V>> items = new LinkedHashMap<>();

  void add(K subject, V word) {
    items.putFirst(subject, new Item<>(word, 0));
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** One message's worth. Whatever has now been told {@code tellings} times is dropped. */
  List<V> tell(int tellings) {
    int count = Math.min(MOST_PER_MESSAGE, items.size());
    List<V> words = new ArrayList<>(count + 1);
    for (int i = 0; i < count; i++) {
      var entry = items.pollFirstEntry();
      Item<V> item = entry.getValue();
      words.add(item.word());
      if (item.told() + 1 < tellings) {
        items.putLast(entry.getKey(), new Item<>(item.word(), item.told() + 1));
      }
    }
    return words;
  }
}
