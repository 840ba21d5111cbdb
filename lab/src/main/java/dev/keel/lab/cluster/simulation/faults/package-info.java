/**
 * What befalls a simulated cluster, and when. A {@link
 * dev.keel.lab.cluster.simulation.faults.SimNemesis} strikes at random times, and lies in wait for
 * delicate {@link dev.keel.lab.cluster.simulation.faults.FaultTrigger moments}. Every fault goes
 * into the history, so that the checker knows when progress was owed.
 */
@NullMarked
package dev.keel.lab.cluster.simulation.faults;

import org.jspecify.annotations.NullMarked;
