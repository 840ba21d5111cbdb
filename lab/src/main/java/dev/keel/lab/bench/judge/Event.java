package dev.keel.lab.bench.judge;

import dev.keel.lab.rules.Fate;
import java.util.Locale;

/** One event of the schedule, and what the traces tell of it. */
final class Event extends Fate {
  final long id;
  final Key key;
  final long intendedNanos;
  boolean answered;

  Event(long id, Key key, int feed, long intendedNanos) {
    super(key, feed, intendedNanos);
    this.id = id;
    this.key = key;
    this.intendedNanos = intendedNanos;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "event %d (topic %d, key %d, intended at %.3f s)",
        id,
        key.topic,
        key.number,
        intendedNanos / 1e9);
  }
}
