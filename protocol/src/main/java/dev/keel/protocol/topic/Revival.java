package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import java.util.List;
import java.util.stream.Stream;

/** What was kept of each range that an operator has revived. */
public record Revival(List<Revival.Kept> ranges) {
  public Revival plus(Revival more) {
    return new Revival(Stream.concat(ranges.stream(), more.ranges.stream()).toList());
  }

  /**
   * The records of the offline segment that its surviving copy had. Any that were acknowledged
   * after them are lost. Earlier segments are not affected.
   *
   * @param lastTimestampMillis the timestamp of the last record that is known, kept or lost, or 0
   * @param lostRecords how many are known to be lost. It is 0 unless the segment was sealed already
   */
  public record Kept(KeyRange keys, long records, long lastTimestampMillis, long lostRecords) {
    /** Of a segment that was active, so that nobody knows what is lost. */
    public Kept(KeyRange keys, long records, long lastTimestampMillis) {
      this(keys, records, lastTimestampMillis, 0);
    }
  }
}
