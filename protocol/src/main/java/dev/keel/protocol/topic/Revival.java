package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import java.util.List;

/** What was kept of each range that an operator has revived. */
public record Revival(List<Revival.Kept> ranges) {
  /**
   * The records of the offline segment that its surviving copy had. Any that were acknowledged
   * after them are lost. Earlier segments are not affected.
   *
   * @param lastTimestampMillis the timestamp of the last one, or 0 if there is none
   */
  public record Kept(KeyRange keys, long records, long lastTimestampMillis) {}
}
