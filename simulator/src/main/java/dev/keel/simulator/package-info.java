/**
 * A deterministic {@link dev.keel.simulator.World} of machines, with their loops, network and
 * disks, all on one thread. The same seed and the same calls give the same run.
 */
@NullMarked
package dev.keel.simulator;

import org.jspecify.annotations.NullMarked;
