package dev.keel.storage.sorted;

import dev.keel.storage.catalog.Hole;

/**
 * A part of a sorted file that cannot be read.
 *
 * @param message one plain sentence for a person
 */
public record Damage(long file, Hole hole, String message) {}
