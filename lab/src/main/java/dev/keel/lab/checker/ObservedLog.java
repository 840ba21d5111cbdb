package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.KeyLog;

/** One key's records, and what clients can tell of where its end was at some time. */
final class ObservedLog extends KeyLog<SentRecord> {
  private final TopicKey key;
  private final HighestPositions acknowledged = new HighestPositions();

  ObservedLog(TopicKey key) {
    this.key = key;
  }

  TopicKey key() {
    return key;
  }

  /** To be called once the audit has been taken. */
  void close() {

    for (SentRecord record : stored()) {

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
