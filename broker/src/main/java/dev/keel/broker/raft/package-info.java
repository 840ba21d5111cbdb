/**
 * Multi-Raft: many Raft groups on one loop, one journal and one connection to each peer. {@link
 * dev.keel.broker.raft.RaftHost} is the entry point.
 */
@NullMarked
package dev.keel.broker.raft;

import org.jspecify.annotations.NullMarked;
