package dev.keel.lab.cluster.traffic;

/** What a member's handling of records met in a run, which the history does not show. */
public enum HandlerCase {
  HANDLED,
  RETRIED,
  /** A member took 15 s or more over one batch. */
  SLOW_BATCH,
  /** A commit was made while a later record's handler had not finished. */
  COMMIT_BEHIND_HANDLER,
  /** The subscription found its session lost, with records unhandled or uncommitted. */
  SESSION_LOST_WITH_RECORDS
}
