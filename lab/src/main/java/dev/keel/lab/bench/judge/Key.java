package dev.keel.lab.bench.judge;

import dev.keel.lab.rules.KeyLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One key of one topic: the unit of every promise. Its events are sent as scheduled. */
final class Key extends KeyLog<Event> {
  final int topic;
  final int number;

  /** By subscription, for those that are being judged. */
  final Map<Integer, List<Handout>> handouts = new HashMap<>(4);

  Key(int topic, int number) {
    this.topic = topic;
    this.number = number;
  }
}
