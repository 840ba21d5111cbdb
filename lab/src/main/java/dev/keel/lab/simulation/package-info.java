/**
 * Whole clusters under random traffic and random faults, each on one thread from a seed, and judged
 * by what their clients saw. A seed draws a {@link dev.keel.lab.simulation.Scenario}, a {@link
 * dev.keel.lab.simulation.Simulation} plays it, and a {@link dev.keel.lab.simulation.Campaign} runs
 * many.
 */
@NullMarked
package dev.keel.lab.simulation;

import org.jspecify.annotations.NullMarked;
