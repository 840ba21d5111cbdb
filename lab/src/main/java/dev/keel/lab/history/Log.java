package dev.keel.lab.history;

import dev.keel.lab.rules.KeyLog;

/** One key's records, and what clients can tell of where its end was at some time. */
final class Log extends KeyLog<Sent> {
  private final Key key;
  private final Peaks acknowledged = new Peaks();

  Log(Key key) {
    this.key = key;
  }

  Key key() {
    return key;
  }

  /** To be called once the audit has been taken. */
  void close() {

    for (Sent record : stored()) {

      if (record.isAcknowledged()) {
        acknowledged.add(record.acknowledgedNanos(), record.position() + 1);
      }
    }
  }

  /** The position just after all that was acknowledged before a time. */
  int acknowledgedBefore(long time) {
    return acknowledged.before(time);
  }
}
