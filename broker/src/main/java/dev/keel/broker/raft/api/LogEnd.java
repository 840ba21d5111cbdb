package dev.keel.broker.raft.api;

import dev.keel.protocol.cluster.Term;

/**
 * How far a replica has come. Of two logs, that with the later last term, or else the higher last
 * index, has all the committed entries of the other.
 *
 * @param term the replica's current term
 * @param lastIndex zero if the log is empty
 */
public record LogEnd(Term term, Term lastTerm, long lastIndex) {}
