package dev.keel.protocol.cluster;

/**
 * Divides Raft's 31 bits of terms into blocks. A recovery begins the next block, and a starting
 * replica skips terms only within its own. So a recovery passes every term that the lost replicas
 * used, however often they restarted unheard.
 *
 * <p>The first block is half of all terms, since most groups are never recovered. Then come 56 of
 * 2^24, and 64 that are too small to skip in.
 */
public final class TermBlocks {
  /** More elections than the lost replicas can have held unnoticed. */
  private static final long UNSEEN_ELECTIONS = 1 << 20;

  /** The end of each block is left for elections, seen and unseen. */
  private static final long RESERVE = 2 * UNSEEN_ELECTIONS;

  private static final long FIRST_SIZE = 1 << 30;
  private static final long SIZE = 1 << 24;
  private static final long FIRST_SMALL = FIRST_SIZE + 56 * SIZE;

  private TermBlocks() {}

  /** A term that the lost replicas have not used, if {@code known} is the last that was seen. */
  public static Term nextAfter(Term known) {
    return new Term(endOfBlockOf(known.value() + UNSEEN_ELECTIONS));
  }

  /** The least term that a group has after so many recoveries. */
  public static Term after(int recoveries) {
    Term term = Term.NONE;
    for (int i = 0; i < recoveries; i++) {
      term = nextAfter(term);
    }
    return term;
  }

  public static boolean hasRoomToSkip(Term from, int gap) {
    return from.value() + gap < endOfBlockOf(from.value()) - RESERVE;
  }

  private static long endOfBlockOf(long term) {
    long size = term < FIRST_SIZE ? FIRST_SIZE : term < FIRST_SMALL ? SIZE : RESERVE;
    return (term / size + 1) * size;
  }
}
