/**
 * Hosts many Raft groups on one loop, one journal and one connection to each peer. This is the only
 * package that knows MicroRaft.
 */
@NullMarked
package dev.keel.broker.raft;

import org.jspecify.annotations.NullMarked;
