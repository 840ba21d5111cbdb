package dev.keel.lab.bench.judge;

import dev.keel.lab.bench.system.Answer;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One event of the schedule, and what the traces tell of it. */
final class Event {
  static final int NOT_STORED = -1;

  final long id;
  final Key key;
  final int feed;
  final long intendedNanos;

  /** Its place among its key's events in the schedule. */
  final int index;

  /** Its place among its key's events in the audit. */
  int position = NOT_STORED;

  /** Null if the publish was never answered, or never made. */
  @Nullable Answer answer;

  /** It was not offered before this. */
  long offeredNanos;

  long acknowledgedNanos = Waits.NEVER;

  /** When any member first polled it. */
  long seenNanos = Waits.NEVER;

  Event(long id, Key key, int feed, long intendedNanos) {
    this.id = id;
    this.key = key;
    this.feed = feed;
    this.intendedNanos = intendedNanos;
    this.index = key.events.size();
    this.offeredNanos = intendedNanos;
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
