/**
 * Multi-Raft: many Raft groups on one loop, one journal and one connection to each peer. Only this
 * package and its subpackages use MicroRaft. {@link dev.keel.broker.raft.RaftHost} is the entry
 * point.
 */
@NullMarked
package dev.keel.broker.raft;

import org.jspecify.annotations.NullMarked;
