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

  /** A start found that its own files had lost flushed writes, and gave up their identity. */
  START_FINDS_ITS_DISK_DAMAGED,

  /** A disk that had been used before began a new tenure, for want of a continuity proof. */
  START_WITHOUT_PROOF,

  /** A start had its continuity proof, and the disk lacked writes that the proof covers. */
  DISK_BEHIND_ITS_PROOF,

  /** A start got its continuity proof back from the peer with which it was left. */
  PROOF_FETCHED_FROM_PEER,

  // Writing and replicating.

  /** A writer stopped for good while a request waited for its quorum. */
  WRITER_ABANDONS_A_PENDING_REQUEST,

  /** A writer was sent a record that its segment already has. */
  WRITER_DROPS_A_DUPLICATE,

  /** A writer's records came to a follower after its fence. */
  FENCED_FOLLOWER_REFUSES_AN_APPEND,

  /** A broker refused requests because too few of the roster answered its echo. */
  ECHO_ROUND_FINDS_NO_QUORUM,

  // Sealing.

  /** There was no room to copy the longest copy, so the shorter ones decided the end. */
  SEAL_ENDS_WITHOUT_COPYING,

  /** A leader committed a seal that an earlier leader had begun. */
  NEXT_LEADER_FINISHES_A_SEAL,

  /** An attempt at a seal failed, as for want of a quorum. */
  SEAL_IS_RETRIED,

  /** Seals had stopped for want of space, and a reader could not go on without one. */
  READER_NEEDS_A_SEAL_ON_FULL_DISKS,
  /** A majority has answered a fence, but one of them in a tenure that is not admitted. */
  SEAL_WAITS_FOR_A_SILENT_REPLICA,

  /** A seal copied records to a replica, so that a majority holds all up to the end. */
  SEAL_FILLS_A_SHORTER_COPY,

  // Repairs.

  /** A disk's new tenure was not known to have its sealed copies, so it was asked about each. */
  SEALED_COPIES_ARE_VERIFIED,

  /** A writer refused to drop a follower that its segment could not do without. */
  WRITER_KEEPS_A_NEEDED_FOLLOWER,

  /** A writer asked for a new follower when the seal of its segment had begun. */
  REPLACEMENT_COMES_AFTER_A_SEAL,

  /** A follower was replaced between the proposal of a seal and its commit. */
  FOLLOWERS_CHANGE_AS_A_SEAL_BEGINS,

  /** A replica gave a seal no length, since its copy may have lost records. */
  FENCE_FINDS_A_DAMAGED_COPY,

  /** A vnode ordered a replica to complete a sealed copy that it had reported as damaged. */
  DAMAGED_SEALED_COPY_IS_REFILLED,

  /** A broker deleted a copy that no vnode needs. */
  AUDIT_DISCARDS_A_COPY,

  // Lost data and recoveries.

  /** Records beyond a sealed end may have been acknowledged, and are kept for the operator. */
  TAIL_IS_ORPHANED,

  /** Records beyond a sealed end were shown never to have been acknowledged. */
  TAIL_IS_DISMISSED,

  /** An active segment was ended from the copies that survive, which are no majority. */
  REVIVAL_ENDS_A_SEGMENT,

  /** Only the rest of the roster could stop the writer of a revived range. */
  REVIVAL_HAS_NO_REPLICA_TO_FENCE,

  /** Too few brokers had saved that the writer of such a range is lost. */
  REVIVAL_WAITS_FOR_THE_ROSTER,

  /** A sealed segment with no whole copy left was shortened to what survives. */
  SEALED_SEGMENT_IS_CUT,

  /** A cursor was refused because records ahead of it are certainly lost. */
  READER_MEETS_LOST_RECORDS,

  /** A cursor was refused because records ahead of it may be lost. */
  READER_MEETS_A_POSSIBLE_GAP,

  /** A vnode's recovery kept records of a segment whose seal no survivor had. */
  RECOVERY_FINDS_AN_UNKNOWN_SEGMENT,

  /** A vnode's recovery learned of records that no copy has. */
  RECOVERY_FINDS_RECORDS_MISSING,

  /** A recovery of the root found promises that were made to an earlier attempt. */
  ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE,

  // Groups and deliveries.

  /** A group's permits were revoked between a stream's request for one and its grant. */
  REVOCATION_OVERTAKES_A_GRANT,

  /** A writer could not be told to drop its permits, so its segment was sealed. */
  REVOCATION_SEALS_OUT_A_WRITER,

  /** A new coordinator went on with a session timeout that had begun under the last. */
  COORDINATOR_INHERITS_A_SILENCE,

  /** An answer waited until the member's missed heartbeats were cleared from the Raft log. */
  MEMBER_ENDS_A_RECORDED_SILENCE,

  /** A join was refused because a member, perhaps its own, had left since it was sent. */
  JOIN_COMES_AFTER_A_DEPARTURE,

  // Storage.

  /** A start found a journal unit's header without its whole body. */
  REPLAY_MEETS_A_TORN_UNIT,

  /** Records came faster than the reserve for their sort had grown. */
  APPEND_WAITS_FOR_THE_SORTING_RESERVE,

  // Clients and listeners.

  /** An assignment came to a member that had a later token already. */
  MEMBER_IGNORES_A_LATE_ASSIGNMENT,

  /** A writer refused a Kafka listener's batch, since it had seen a later leader's. */
  WRITER_REFUSED_ENDED_LEADER_EPOCH,

  /** A vnode gave a Kafka listener no segment, since its epoch had ended. */
  VNODE_REFUSED_ENDED_LEADER_EPOCH,
  ;

  // A simulation runs on one thread, so its counts need no lock and mix with no other's.
  private static final ThreadLocal<long[]> COUNTS =
      ThreadLocal.withInitial(() -> new long[values().length]);

  /** Counts one pass through the branch, and has no other effect. */
  public void reach() {
    COUNTS.get()[ordinal()]++;
  }

  /** For a case that has no branch of its own. */
  public void reachIf(boolean isTheCase) {
    if (isTheCase) {
      reach();
    }
  }

  /** How often the calling thread has reached this mark. No logic may depend on it. */
  public long timesOnThisThread() {
    return COUNTS.get()[ordinal()];
  }
}
