package dev.keel.storage.catalog;

/**
 * A range of this broker's append numbers, from {@code first} inclusive to {@code end} exclusive.
 * Appends to all segments share one counter, for the life of the disk.
 */
public record AppendSpan(long first, long end) {}
