/**
 * The fuzzers that {@code bin/fuzz} runs under Jazzer. Those of the listeners are in the packages
 * whose classes they call.
 */
package dev.keel.lab.fuzz;
