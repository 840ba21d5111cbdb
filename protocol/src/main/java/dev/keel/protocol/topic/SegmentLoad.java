package dev.keel.protocol.topic;

import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;

/**
 * The recent write rate of one active segment, which drives splits and merges.
 *
 * @param dominance by how many percent of the load the busiest key outweighs all the others
 *     together
 */
public record SegmentLoad(
    TopicName topic, SegmentId segment, long recordsPerSecond, long bytesPerSecond, int dominance) {
  /** How often writers report. */
  public static final Duration REPORT_PERIOD = Duration.ofSeconds(1);

  private static final long FULL_RECORDS_PER_SECOND = 2_000;
  private static final long FULL_BYTES_PER_SECOND = 2 << 20;

  /** The load as a fraction of what one range should carry. */
  private double utilization() {
    return Math.max(
        (double) recordsPerSecond / FULL_RECORDS_PER_SECOND,
        (double) bytesPerSecond / FULL_BYTES_PER_SECOND);
  }

  /** What the segment adds to its writer's {@link dev.keel.protocol.cluster.WriteLoads load}. */
  public double writeLoad() {
    return utilization() * FULL_RECORDS_PER_SECOND;
  }

  /** Whether halving the range would help: it is hot, and not merely because of one key. */
  public boolean wantsSplit() {
    return utilization() * (100 - dominance) >= 100;
  }

  /** Whether a single key has about three quarters of the load, or more. */
  public boolean isOneKey() {
    return dominance >= 50;
  }

  /** A quiet segment is not reported, so most segments cost no message. */
  public boolean isQuiet() {
    return utilization() < 0.1;
  }
}
