/**
 * Raft as a pure state machine, with no disk, network, clock or thread. {@link
 * dev.keel.raft.core.RaftNode} is the way in, and {@link dev.keel.raft.core.RaftQuorum} has the
 * restart rule, by which a disk that may have lost writes does not count until it is admitted
 * again.
 */
@NullMarked
package dev.keel.raft.core;

import org.jspecify.annotations.NullMarked;
