/**
 * The load generator. The {@code BenchmarkRun} takes one run through setup, phases, drain and
 * audit; a pool of generator processes plays the clients and records; and {@code analysis} scores
 * their traces.
 */
@NullMarked
package dev.keel.lab.benchmark;

import org.jspecify.annotations.NullMarked;
