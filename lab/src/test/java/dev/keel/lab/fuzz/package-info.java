/**
 * The fuzzers that {@code bin/fuzz} runs under Jazzer. Those of HTTP and Kafka are in the packages
 * whose classes they call.
 */
package dev.keel.lab.fuzz;
