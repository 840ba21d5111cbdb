package dev.keel.protocol.segment;

/**
 * How far a writer has got.
 *
 * @param end the position after the last record that a majority has flushed
 */
public record WriterProgress(long end) {}
