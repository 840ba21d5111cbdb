/**
 * The metadata of each segment copy: its positions, its producers' sequence numbers, its fence, and
 * when its records were appended. Recent copies are objects, and the others are rows of immutable
 * files.
 */
@NullMarked
package dev.keel.storage.catalog;

import org.jspecify.annotations.NullMarked;
