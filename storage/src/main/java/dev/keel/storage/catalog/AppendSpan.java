package dev.keel.storage.catalog;

/**
 * A stretch of this broker's history. Appends to all segments are counted together, for the life of
 * the disk, and a span is those from {@code first} up to but not including {@code end}.
 */
public record AppendSpan(long first, long end) {}
