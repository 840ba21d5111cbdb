/**
 * Spreads the generator over processes and hosts. Each process dials the run's controller, is told
 * its share, and hands in its trace at the end.
 */
@NullMarked
package dev.keel.lab.benchmark.control;

import org.jspecify.annotations.NullMarked;
