package dev.keel.protocol.cluster;

import java.util.List;

/**
 * An operator's order that a Raft group which has lost its majority for good go on from the log of
 * one replica, the survivor.
 *
 * @param epoch of the map that ordered it
 * @param voters the survivor, and then new incarnations, which begin empty
 * @param term the group goes on in this term or a later one
 */
public record ReplicaRecovery(long epoch, List<ReplicaIncarnation> voters, Term term) {
  /** More elections than the lost replicas can have held unnoticed. */
  private static final long TERM_GAP = 1 << 20;

  /** A term that the lost replicas have not used, if {@code known} is the last that was seen. */
  public static Term farAbove(Term known) {
    return new Term(known.value() + TERM_GAP);
  }

  public ReplicaIncarnation survivor() {
    return voters.getFirst();
  }
}
