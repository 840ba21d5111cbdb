package dev.keel.broker.monitoring;

import org.slf4j.event.Level;

/** Why a segment is sealed. It is logged and counted. */
public enum SealReason {
  WRITER_FAILED(Level.INFO, "its writer does not answer, or has restarted"),
  READER_WAITS(
      Level.INFO, "its writer has failed, and a reader needs it though the disks are full"),
  FOLLOWER_FAILED(Level.INFO, "a follower is unfit, and could not be replaced in place"),
  UNFIT_REPLICA(Level.INFO, "a replica is down, stopping, slow or full"),
  DAMAGED_COPY(Level.WARN, "a replica's copy is damaged"),
  REVIVAL(Level.WARN, "its range is offline, and is being revived"),
  RESUMED(Level.INFO, "an earlier leader of the vnode began the seal"),
  SPLIT(Level.INFO, "its range is split"),
  MERGE(Level.INFO, "its range is merged with its buddy"),
  DELETION(Level.INFO, "its topic is deleted"),
  REPUBLISH(Level.INFO, "orphaned records of its keys are to be published again"),
  WRITER_ASKED(Level.DEBUG, "its writer asked, as it does when a segment is large or old"),
  BALANCE(Level.DEBUG, "its writer has more load, or more idle segments, than other brokers"),
  RETENTION(Level.DEBUG, "it is idle, and its records must be able to expire");

  final Level level;
  final String explanation;

  SealReason(Level level, String explanation) {
    this.level = level;
    this.explanation = explanation;
  }

  /** Whether a deletion, or a retention, may be waiting for such a seal. */
  public boolean mayFreeSpace() {
    return this == DELETION || this == REVIVAL || this == RETENTION || this == WRITER_ASKED;
  }
}
