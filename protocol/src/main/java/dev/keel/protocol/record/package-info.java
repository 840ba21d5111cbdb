/**
 * Records, and how they are packed: once, by the producer, and never again on their way to a
 * reader.
 */
@NullMarked
package dev.keel.protocol.record;

import org.jspecify.annotations.NullMarked;
