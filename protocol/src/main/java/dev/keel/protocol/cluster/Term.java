package dev.keel.protocol.cluster;

/** A Raft term. A term has at most one leader. */
public record Term(long value) {
  public static final Term NONE = new Term(0);

  /** More elections than a group ever holds. */
  private static final long JUMP = 1L << 31;

  private static final long RECOVERY = 1L << 40;

  /**
   * Where a group goes on if it may have lost the terms that followed this one. No run of ordinary
   * elections gets there.
   */
  public Term afterJump() {
    return new Term((value / JUMP + 1) * JUMP);
  }

  /**
   * Where a recovery goes on, if this is the last term that was seen. The lost replicas have not
   * got there, even if they have jumped unheard.
   */
  public Term afterRecovery() {
    return afterRecoveries((value + RECOVERY / 2) / RECOVERY + 1);
  }

  /** The least term that a group has after so many recoveries. */
  public static Term afterRecoveries(long count) {
    return new Term(count * RECOVERY);
  }

  /** Whether a jump or a recovery lies between the two terms. */
  public boolean hasJumpedSince(Term earlier) {
    return value / JUMP > earlier.value / JUMP;
  }

  public boolean isAfter(Term other) {
    return value > other.value;
  }
}
