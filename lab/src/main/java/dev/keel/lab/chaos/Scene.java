package dev.keel.lab.chaos;

import dev.keel.lab.recording.FaultLog;
import java.util.List;

/**
 * What faults need to know of the round in which they happen.
 *
 * @param groups whose coordinators are worth aiming at
 */
record Scene(FaultLog log, List<String> groups, Health health, Patience patience) {}
