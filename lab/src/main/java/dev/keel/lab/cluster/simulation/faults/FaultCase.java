package dev.keel.lab.cluster.simulation.faults;

/** A rare form or combination of faults, counted to show that runs really make it. */
public enum FaultCase {
  JOURNAL_DAMAGED_WHILE_DOWN,
  JOURNAL_TAIL_LOST_AT_POWER_CUT,
  WRITE_FAILED_FOR_SPACE,
  JOIN_REPEATED,
  LEAVE_REPEATED,
  TOPIC_CHANGE_REPEATED,
  BROKER_ADDED_DURING_PARTITION,
  REMOVAL_DURING_PARTITION,
  BROKER_LOST_DURING_DRAIN,
  EVERY_DISK_FILLED,
  LAST_POWER_CUT
}
