package dev.keel.protocol.segment;

/**
 * A segment writer's high watermark.
 *
 * @param end the position after the last record that a majority has flushed
 */
public record AcknowledgedEnd(long end) {}
