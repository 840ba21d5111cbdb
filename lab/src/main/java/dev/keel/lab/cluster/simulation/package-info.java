/**
 * Whole clusters under random traffic and random faults, each on one thread from a seed, and judged
 * by what their clients saw. A seed draws a {@link dev.keel.lab.cluster.simulation.SeedPlan}, a
 * {@link dev.keel.lab.cluster.simulation.Simulation} plays it, and a {@link
 * dev.keel.lab.cluster.simulation.SeedRunner} runs many.
 */
@NullMarked
package dev.keel.lab.cluster.simulation;

import org.jspecify.annotations.NullMarked;
