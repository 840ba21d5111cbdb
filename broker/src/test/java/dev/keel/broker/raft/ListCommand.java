package dev.keel.broker.raft;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Term;

/** A command for a {@link ListStateMachine}. It names the term in which it was proposed. */
record ListCommand(long id, Term term, Bytes padding) {}
