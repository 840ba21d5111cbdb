/** The names of faults, which the simulation, the chaos run and the benchmark share. */
@NullMarked
package dev.keel.lab.fault;

import org.jspecify.annotations.NullMarked;
