/**
 * The faults of a simulated cluster, and their timing. A {@link
 * dev.keel.lab.cluster.simulation.faults.SimNemesis} injects faults at random times, and waits for
 * delicate {@link dev.keel.lab.cluster.simulation.faults.FaultTrigger moments}. Every fault goes
 * into the history, so that the checker knows when progress was owed.
 */
@NullMarked
package dev.keel.lab.cluster.simulation.faults;

import org.jspecify.annotations.NullMarked;
