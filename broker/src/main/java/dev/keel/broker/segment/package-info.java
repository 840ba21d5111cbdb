/**
 * The data plane's write path. A {@code SegmentWriter} appends to its own copy while a {@code
 * Replicator} sends the batch to each follower. {@code ReplicaRequestHandler} is the replica's side
 * of replication, sealing and repair.
 */
@NullMarked
package dev.keel.broker.segment;

import org.jspecify.annotations.NullMarked;
