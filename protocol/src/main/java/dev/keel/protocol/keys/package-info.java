/**
 * The space of key hashes, and the step functions over it that cursors and assignments are made of.
 */
@NullMarked
package dev.keel.protocol.keys;

import org.jspecify.annotations.NullMarked;
