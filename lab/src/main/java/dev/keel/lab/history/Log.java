package dev.keel.lab.history;

import dev.keel.lab.rules.KeyLog;

/** One key's records, and what clients can tell of where its end was at some time. */
final class Log extends KeyLog<Sent> {
  private final Key key;
  private final Peaks acknowledged = new Peaks();

  /** By position, the latest offer of any record that lies before it. */
  private long[] latestOffers = new long[0];

  Log(Key key) {
    this.key = key;
  }

  Key key() {
    return key;
  }

  /** To be called once the audit has been taken. */
  void close() {
    latestOffers = new long[stored().size() + 1];
    latestOffers[0] = Long.MIN_VALUE;
    for (Sent record : stored()) {
      int end = record.position() + 1;
      latestOffers[end] = Math.max(latestOffers[end - 1], record.offeredNanos());
      if (record.isAcknowledged()) {
        acknowledged.add(record.acknowledgedNanos(), end);
      }
    }
  }

  /** The position just after all that was acknowledged before a time. */
  int acknowledgedBefore(long time) {
    return acknowledged.before(time);
  }

  /** Whether all that lies before a position had been sent by a time. */
  boolean wasSentBy(int position, long time) {
    return latestOffers[position] <= time;
  }
}
