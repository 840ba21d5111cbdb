package dev.keel.lab.history;

/** What a run must reach for its passing to mean something. Resumes are counted for each key. */
public enum HardCase {
  ACKNOWLEDGED_PRODUCE,
  REFUSED_PRODUCE,
  UNKNOWN_PRODUCE_STORED,
  UNKNOWN_PRODUCE_DROPPED,
  UNKNOWN_COMMIT,
  /** The committed cursor was seen where only a commit of unknown outcome could have put it. */
  UNKNOWN_COMMIT_TOOK_EFFECT,
  /** A member committed a cursor that was another's. */
  BORROWED_CURSOR,
  STALE_TERM_REFUSED,
  STALE_GENERATION_REFUSED,
  LEFT_MEMBER_REFUSED,
  /** A fetch's token was first seen to be stale while the fetch was under way. */
  FETCH_OVERTAKEN,
  NEW_COORDINATOR,
  /** A key passed from one member to another. */
  HANDOVER,
  /** Records that a former holder had not committed were delivered again, as they should be. */
  REDELIVERY,
  /** A reader began at a saved cursor, and its topic had been split or merged since. */
  RESUME_ACROSS_RESHAPE,
  /** A reader showed where a group's committed cursor had stood. */
  COMMITTED_CURSOR_SEEN
}
