/**
 * The load generator. The {@code Conductor} takes one run through setup, phases, drain and audit; a
 * {@code crew} of processes plays the clients and records; and the {@code judge} scores their
 * traces.
 */
@NullMarked
package dev.keel.lab.benchmark;

import org.jspecify.annotations.NullMarked;
