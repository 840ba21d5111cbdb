package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;

/** A sealed segment that has records of some keys before a later segment's. */
public record Predecessor(
    long number, KeyRange keys, long start, long end, long lastTimestampMillis) {}
