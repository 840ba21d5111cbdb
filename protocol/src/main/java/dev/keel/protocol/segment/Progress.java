package dev.keel.protocol.segment;

/**
 * How far a writer has got.
 *
 * @param end the position after the last record that a majority has flushed
 * @param lastTimestampMillis the stamp of the last record that it took, or 0
 */
public record Progress(long end, long lastTimestampMillis) {}
