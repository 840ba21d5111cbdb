package dev.keel.protocol;

/**
 * Names a rare branch, so that a test can demand that it ran. Without that, a test of a race goes
 * on passing when a change of timing makes it miss the race.
 *
 * <p>The branch calls {@link #reach}, and the test is annotated with {@code @Reaches}. Each mark
 * has one call site, and {@code keel-lab simulate} reports the marks that no seed reached.
 */
@SuppressWarnings("EnumOrdinal") // An index into the counts, which are never stored.
public enum Mark {
  // Raft.

  // Tenures and identities.

  // Writing and replicating.

  // Sealing.

  /** A seal copied records to a replica, so that a majority holds all up to the end. */
  SEAL_FILLS_A_SHORTER_COPY,

// Repairs.

// Lost data and recoveries.

// Groups and deliveries.

// Storage.

// Clients and listeners.
;

  // A simulation runs on one thread, so its counts need no lock and mix with no other's.
  private static final ThreadLocal<long[]> COUNTS =
      ThreadLocal.withInitial(() -> new long[values().length]);

  /** Counts one pass through the branch, and has no other effect. */
  public void reach() {
    COUNTS.get()[ordinal()]++;
  }

  /** How often the calling thread has reached this mark. No logic may depend on it. */
  public long timesOnThisThread() {
    return COUNTS.get()[ordinal()];
  }
}
