/**
 * The in-memory metadata of each segment copy: its positions, its producers' sequence numbers, its
 * fence, and when its records were appended.
 */
@NullMarked
package dev.keel.storage.catalog;

import org.jspecify.annotations.NullMarked;
