package dev.keel.broker.raft;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Term;

/** A command for a {@link Notebook}. It names the term in which it was proposed. */
record Note(long id, Term term, Bytes padding) {}
