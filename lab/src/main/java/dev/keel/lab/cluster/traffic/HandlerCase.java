package dev.keel.lab.cluster.traffic;

/** What a subscription's handler met in a run, which the history does not show. */
public enum HandlerCase {
  HANDLED,
  RETRIED,
  /** A commit was made while a later record's handler had not finished. */
  COMMIT_BEHIND_HANDLER,
  /** The member lost its session with records unhandled. */
  SESSION_LOST_WITH_RECORDS
}
