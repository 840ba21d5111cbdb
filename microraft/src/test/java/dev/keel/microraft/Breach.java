package dev.keel.microraft;

/** A promise of Raft's that a seed saw broken. */
public enum Breach {
  TWO_LEADERS_IN_A_TERM,
  ACKNOWLEDGED_WRITE_LOST,
  REPLICAS_DIVERGED,
  STALE_READ,
  NODE_FAILED,
  NO_PROGRESS_AFTER_HEALING
}
