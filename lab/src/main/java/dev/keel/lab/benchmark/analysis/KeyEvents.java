package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.checker.rules.KeyLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One key of one topic: the unit of every promise. Its events are sent as scheduled. */
final class KeyEvents extends KeyLog<ScheduledEvent> {
  final int topic;
  final int number;

  /** By subscription, for those that are being judged. */
  final Map<Integer, List<EventDelivery>> eventDeliveries = new HashMap<>(4);

  KeyEvents(int topic, int number) {
    this.topic = topic;
    this.number = number;
  }
}
