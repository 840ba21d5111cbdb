package dev.keel.protocol.topic;

import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;

/**
 * What one active segment has taken lately.
 *
 * @param hottestKeyShare about how much of it, from 0 to 100, went to a single key
 */
public record Load(
    TopicName topic,
    SegmentId segment,
    long recordsPerSecond,
    long bytesPerSecond,
    int hottestKeyShare) {
  /** How often writers report. */
  public static final Duration PERIOD = Duration.ofSeconds(1);

  private static final long FULL_RECORDS_PER_SECOND = 10_000;
  private static final long FULL_BYTES_PER_SECOND = 8 << 20;

  /** The load as a part of what one range should carry. */
  public double heat() {
    return Math.max(
        (double) recordsPerSecond / FULL_RECORDS_PER_SECOND,
        (double) bytesPerSecond / FULL_BYTES_PER_SECOND);
  }

  /** A quiet segment is not reported, so most segments cost no message. */
  public boolean isQuiet() {
    return heat() < 0.1;
  }
}
