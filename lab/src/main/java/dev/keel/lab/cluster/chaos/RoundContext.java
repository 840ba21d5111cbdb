package dev.keel.lab.cluster.chaos;

import dev.keel.lab.checker.recording.FaultLog;
import java.util.List;

/**
 * What faults need to know of the round in which they happen.
 *
 * @param groups whose coordinators are worth aiming at
 */
record RoundContext(
    FaultLog log, List<String> groups, ClusterHealth health, ClusterWaiter waiter) {}
