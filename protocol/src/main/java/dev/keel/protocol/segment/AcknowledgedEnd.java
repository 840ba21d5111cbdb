package dev.keel.protocol.segment;

/**
 * A segment writer's high watermark.
 *
 * @param end the position after the last record that a majority has flushed
 * @param nowMillis the time by which the writer stamps records
 * @param laterFromMillis no record from {@code end} on has an earlier timestamp, or will have
 */
public record AcknowledgedEnd(long end, long nowMillis, long laterFromMillis) {}
