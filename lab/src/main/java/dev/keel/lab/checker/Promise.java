package dev.keel.lab.checker;

/** What Keel promises, as far as a history can show it. */
public enum Promise {
  /** An acknowledged record is stored, until retention or a deletion may take it. */
  NO_LOSS,
  /** A record that is delivered was sent before that, and not refused. */
  NO_INVENTION,
  /** A record is stored once at most, and one that anybody has seen stays. */
  STORED_ONCE,
  /** A record has one id and one timestamp, and no other record has that id. */
  ONE_ID,
  /** A key's records lie in the order of their acknowledgments, and of one producer's sending. */
  ACKNOWLEDGMENT_ORDER,
  /** Reading, from any cursor and across any splits and merges, leaves nothing out unasked. */
  NO_GAPS,
  /** Nor does it give anything twice, out of order, or from behind the cursor. */
  NO_REPLAY,
  /** In one generation, a key is served to one member. */
  ONE_MEMBER_FOR_A_KEY,
  /** A term has one coordinator, and a generation one set of members and holdings. */
  ONE_COORDINATOR,
  /** Terms and generations only rise. */
  TOKENS_RISE,
  /** Once anyone has seen a later token, a fetch or commit that sets out with an earlier fails. */
  STALE_IS_REFUSED,
  /** A fetch that was already waiting by then is given nothing that was sent afterwards. */
  WAITING_FETCH_IS_FENCED,
  /** A member that has left can neither fetch nor commit. */
  LEFT_IS_REFUSED,
  /** The committed cursor is never behind an ok commit, or behind where it was seen before. */
  CURSOR_NEVER_BACK,
  /** It stands only where a member that held the key has committed. */
  ONLY_OWNERS_COMMIT,
  /** No record that is covered by an ok commit is delivered to a later holder, even if earlier. */
  BILLED_ONCE,
  /** What is made under a deleted name shares no record, cursor or member with its namesake. */
  DELETION_IS_FINAL,
  /** The smaller side of a partition takes no produce or commit, and makes no assignment. */
  MINORITY_REFUSES,
  /** What exists, or is current, is never said to be missing, expired or stale. */
  NO_WRONG_ANSWERS,
  /** While at most one broker is lost, produces, commits and deliveries are made in time. */
  PROGRESS,
  /** And so is every other call of a group. */
  SETTLES
}
