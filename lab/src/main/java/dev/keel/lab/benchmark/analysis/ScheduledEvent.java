package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.Locale;

/** One event of the schedule, and what the traces tell of it. */
final class ScheduledEvent extends RecordOutcome {
  final long id;
  final KeyEvents key;
  final long intendedNanos;
  boolean answered;

  ScheduledEvent(long id, KeyEvents key, int feed, long intendedNanos) {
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
