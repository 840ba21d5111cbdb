package dev.keel.lab.promises;

import dev.keel.lab.history.Event;
import dev.keel.lab.history.Key;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** For each key, when the newest record to reach some point was sent. Its value says that. */
final class Frontier {
  private final Map<Key, Long> newest = new ConcurrentHashMap<>();

  static Event stamp(Key key, long time) {
    return new Event(key, Long.toString(time));
  }

  void advance(List<Event> events) {
    events.forEach(event -> newest.merge(event.key(), Long.parseLong(event.value()), Math::max));
  }

  /** The keys that have had no record that was sent after a time. */
  List<Key> behind(long time, List<Key> keys) {
    return keys.stream().filter(key -> newest.getOrDefault(key, time) <= time).toList();
  }
}
