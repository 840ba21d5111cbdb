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
  public ReplicaIncarnation survivor() {
    return voters.getFirst();
  }
}
