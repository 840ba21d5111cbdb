/**
 * A seeded simulation of one MicroRaft group. It uses only the released public interface, and keeps
 * the store's contract to the letter, so whatever it finds is the library's own fault.
 */
@NullMarked
package dev.keel.microraft.fuzz;

import org.jspecify.annotations.NullMarked;
