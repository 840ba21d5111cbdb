package dev.keel.protocol.cluster;

/** A Raft term. A term has at most one leader. */
public record Term(long value) {
  public static final Term NONE = new Term(0);

  /** More elections than a group ever holds. */
  private static final long JUMP = 1L << 31;

  /**
   * Where a group goes on if it may have lost the terms that followed this one. No run of ordinary
   * elections gets there.
   */
  public Term afterJump() {
    return new Term((value / JUMP + 1) * JUMP);
  }

  public boolean isAfter(Term other) {
    return value > other.value;
  }
}
