package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.KeyLog;
import java.util.List;

/** One key's records, and what clients can tell of where its end was at some time. */
final class ObservedLog extends KeyLog<SentRecord> {
  private final TopicKey key;
  private final HighestPositions acknowledged = new HighestPositions();

  private TimestampContradictions contradictions =
      new TimestampContradictions(List.of(), Long.MAX_VALUE, false);

  ObservedLog(TopicKey key) {
    this.key = key;
  }

  TimestampContradictions contradictions() {
    return contradictions;
  }

  TopicKey key() {
    return key;
  }

  /** To be called once the audit has been taken. */
  void close(TimestampContradictions ofTopic) {
    contradictions = ofTopic;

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
