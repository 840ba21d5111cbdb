package dev.keel.lab.checker;

/**
 * A hard case that a run must reach for its passing to mean something. Resumes are counted for each
 * key.
 */
public enum CoverageCase {
  ACKNOWLEDGED_PRODUCE,
  REFUSED_PRODUCE,
  UNKNOWN_PRODUCE_STORED,
  UNKNOWN_PRODUCE_DROPPED,
  /** A named producer sent a record again that was, or may have been, stored already. */
  RESENT_PRODUCE,
  /** A record survived, though a disk was harmed within a second of its acknowledgment. */
  ACKNOWLEDGED_BEFORE_DISK_HARM,
  /** Likewise, though every broker lost its power. */
  ACKNOWLEDGED_BEFORE_POWER_CUT,
  /** A record went, with its topic or by retention. */
  DELETED_RECORD,
  /** A reader or a group passed over expired records, having asked to. */
  SKIPPED_EXPIRED,
  CURSOR_EXPIRED,
  UNKNOWN_COMMIT,
  /** The committed cursor was seen where only a commit of unknown outcome could have put it. */
  UNKNOWN_COMMIT_TOOK_EFFECT,
  /** It was seen short of where an earlier commit of unknown outcome would have put it. */
  UNKNOWN_COMMIT_DROPPED,
  /** A member committed a cursor that was another's. */
  BORROWED_CURSOR,
  /** A member had fetched ahead of the cursor that it committed. */
  COMMIT_BEHIND_FETCH,
  /** It had released keys with an older cursor, and so was refused the commit of a later one. */
  COMMIT_AFTER_EARLY_RELEASE,
  /** A member committed the cursor of one that had left or timed out, as after joining again. */
  COMMIT_OF_FORMER_MEMBERS_CURSOR,
  FETCH_FROM_FORMER_MEMBERS_CURSOR,
  /** An ok commit was sent again when its keys or its member were gone, and was not refused. */
  COMMIT_RESENT_AFTER_LOSS,
  STALE_TERM_REFUSED,
  STALE_GENERATION_REFUSED,
  /** A pinned probe, with a term that ended during a pause, was refused when the pause was over. */
  STALE_TERM_AT_WAKING,
  LEFT_MEMBER_REFUSED,
  /** A fetch's token was first seen to be stale while the fetch was under way. */
  FETCH_OVERTAKEN,
  /** So was that of a stream at the tail, which had been served and so had a permit. */
  PERMIT_OVERTAKEN,
  NEW_COORDINATOR,
  /** A key passed from one member to another. */
  HANDOVER,
  /** Records that a former holder had not committed were delivered again, as they should be. */
  REDELIVERY,
  /** A reader began at a saved cursor, and its topic had been split or merged since. */
  RESUME_ACROSS_RESHAPE,
  /** A reader that began at a time passed over some of a key's records, and got a later one. */
  READER_FROM_TIME,
  READER_FROM_LATEST,
  /** So did a group. It is counted for each topic. */
  GROUP_FROM_TIME,
  GROUP_FROM_LATEST,
  /** A reader got records of a topic that was made under a deleted name. */
  READ_OF_RECREATED_TOPIC,
  /** A group got a key's records from one such topic, and then from the next. */
  GROUP_ACROSS_RECREATED_TOPIC,
  /** A member got records in a group that was made under a deleted name. */
  FETCH_IN_RECREATED_GROUP,
  /** A reader showed where a group's committed cursor had stood. */
  COMMITTED_CURSOR_SEEN,
  /** A produce, a commit or an assignment failed, where only one broker could be reached. */
  FAILED_AT_LONE_BROKER,
  /** One failed on a side with fewer than half of the brokers, once that side had to know it. */
  FAILED_IN_MINORITY,
  /** One failed there with the code that says so, which shows that it did reach a broker. */
  TOLD_OF_MINORITY,
  /** One was ok on such a side before it had to know, as it may be with two replicas there. */
  OK_BEFORE_MINORITY_KNEW,
  /** A call was held to a deadline while a broker was lost. */
  TIMED_DURING_LOSS
}
