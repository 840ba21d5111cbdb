/**
 * The server processes of one run on this machine, and the faults that are done to them. Faults
 * come from outside, as signals and dropped packets, so every system meets the same ones. It needs
 * Linux, whose {@code /proc} says what each process used and whether a signal took hold.
 */
@NullMarked
package dev.keel.lab.benchmark.fleet;

import org.jspecify.annotations.NullMarked;
