package dev.keel.lab.checker.rules;

/** The ways in which a history can break a promise. */
public enum ViolationKind {
  /** Acknowledged, but not in the audit. */
  LOST,
  /** Stored or delivered, but never sent, not yet sent, refused, damaged or not subscribed to. */
  INVENTED,
  STORED_TWICE,
  /** Missing from an audit that could not read its topic. It may still be on a disk. */
  UNREADABLE,
  /** Delivered, but not in the audit. */
  VANISHED,
  /**
   * Stored against its feed's order, or behind a record offered after it was known to be stored.
   */
  LOG_OUT_OF_ORDER,
  /** Given to a member after a later record of its key. */
  READ_OUT_OF_ORDER,
  /**
   * A member began or jumped past a record that no earlier commit covered, or within a generation.
   */
  SKIPPED,
  /** Two members had a key in one generation. */
  TWO_HOLDERS,
  /** Two members, or two lives of one, both committed one record. */
  COMMITTED_TWICE,
  /** Delivered again after a commit that covered it had succeeded. */
  REPLAYED,
  /** Delivered again with no change of owner. */
  REPEATED
}
