package dev.keel.lab.bench.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One key of one topic: the unit of every promise. */
final class Key {
  final int topic;
  final int number;

  /** As scheduled. */
  final List<Event> events = new ArrayList<>();

  /** As audited, without second copies. */
  final List<Event> log = new ArrayList<>();

  /** By subscription, for those that are being judged. */
  final Map<Integer, List<Delivery>> deliveries = new HashMap<>(4);

  Key(int topic, int number) {
    this.topic = topic;
    this.number = number;
  }
}
