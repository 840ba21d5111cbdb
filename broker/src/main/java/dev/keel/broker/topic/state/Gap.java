package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.SegmentId;

/**
 * The positions of a sealed segment whose records were lost, and that an operator has given up.
 *
 * @param lastTimestampMillis that of the last of them
 */
public record Gap(SegmentId segment, KeyRange keys, long from, long to, long lastTimestampMillis) {}
