package dev.keel.client;

/**
 * How far a broker has got in handing over its replicas.
 *
 * @param vnodes how many Raft groups, the root among them, still have a replica on it
 * @param segments how many segments still need its copy, in the vnodes that answered
 */
public record DrainProgress(String broker, State state, int vnodes, int segments) {
  public enum State {
    /** It is not being drained. */
    SERVING,
    DRAINING,
    /** Nothing needs it, but it is on the roster, and counts toward the cluster's majority. */
    DRAINED,
    /** It is draining, and will then leave the roster. */
    REMOVING,
    /** No broker of that name is on the roster. */
    ABSENT
  }
}
