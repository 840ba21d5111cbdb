package dev.keel.lab.history;

/** What Keel promises, as far as a history can show it. */
public enum Promise {
  /** An acknowledged record is stored. */
  NO_LOSS,
  /** A record that is delivered was sent before that, and not refused. */
  NO_INVENTION,
  /** A record is stored once at most, and one that anybody has seen stays. */
  STORED_ONCE,
  /** A key's records lie in the order of their acknowledgments, and of one producer's sending. */
  ACKNOWLEDGMENT_ORDER,
  /** Reading, from any cursor and across any splits and merges, leaves nothing out. */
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
  /** What exists is not said to be missing, and "the latest" is not behind an acknowledgment. */
  NO_WRONG_ANSWERS,
  /** After healing, produces succeed and groups get through all that was acknowledged. */
  PROGRESS
}
