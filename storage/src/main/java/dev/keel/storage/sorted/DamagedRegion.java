package dev.keel.storage.sorted;

import dev.keel.storage.catalog.UnreadableSpan;

/**
 * A part of a sorted file that cannot be read.
 *
 * @param message one plain sentence for a person
 */
public record DamagedRegion(long file, UnreadableSpan unreadableSpan, String message) {}
