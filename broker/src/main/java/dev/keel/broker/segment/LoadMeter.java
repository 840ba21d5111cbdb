package dev.keel.broker.segment;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;

/** Counts the records and bytes that one segment accepts between two load reports. */
final class LoadMeter {
  private long records;
  private long bytes;

  // Boyer and Moore's vote: a key with more than half of the records ends with about its lead.
  private long busiestKey;
  private long lead;

  void add(long[] keyHashes, int batchBytes) {
    records += keyHashes.length;
    bytes += batchBytes;
    for (long key : keyHashes) {
      busiestKey = lead == 0 ? key : busiestKey;
      lead += key == busiestKey ? 1 : -1;
    }
  }

  /** The load over the last {@code period}. Counting then starts again. */
  SegmentLoad read(TopicName topic, SegmentId segment, Duration period) {
    long millis = Math.max(1, period.toMillis());
    SegmentLoad load =
        new SegmentLoad(
            topic,
            segment,
            records * 1000 / millis,
            bytes * 1000 / millis,
            (int) (100 * lead / Math.max(1, records)));
    records = 0;
    bytes = 0;
    lead = 0;
    return load;
  }
}
