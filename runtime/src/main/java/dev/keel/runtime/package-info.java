/**
 * Everything that protocol logic may know of the world: loops with their clocks and randomness, a
 * network and a disk. The real ones are in {@code real}; the simulator supplies its own.
 */
@NullMarked
package dev.keel.runtime;

import org.jspecify.annotations.NullMarked;
