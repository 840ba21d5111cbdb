/**
 * What a Raft replica knows of its surroundings: the host's clock and log store, and the replica
 * set in the cluster map.
 */
@NullMarked
package dev.keel.broker.raft.context;

import org.jspecify.annotations.NullMarked;
