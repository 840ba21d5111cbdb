/**
 * Real brokers under load and random faults. A {@link dev.keel.lab.cluster.chaos.ChaosRun} run is a
 * series of rounds on one cluster. In each, recorded clients work while the nemesis does harm; then
 * all is healed, progress and full replication are demanded, and the history is checked.
 */
@NullMarked
package dev.keel.lab.cluster.chaos;

import org.jspecify.annotations.NullMarked;
