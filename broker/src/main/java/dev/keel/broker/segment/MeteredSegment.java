package dev.keel.broker.segment;

import dev.keel.protocol.topic.SegmentLoad;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;

/**
 * A segment that this broker writes, as the {@link LoadReporter} and the {@link LoadShedder} see
 * it.
 */
interface MeteredSegment {
  TopicName topic();

  /** The load since the last reading, which was {@code period} ago. */
  SegmentLoad readMeter(Duration period);
}
