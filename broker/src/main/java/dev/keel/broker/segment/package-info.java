/**
 * The data plane's writing half. A segment's {@code Writer} appends to its own copy while a {@code
 * Replicator} carries the batch to each follower; {@code Copies} is every replica's side of that,
 * and of sealing.
 */
@NullMarked
package dev.keel.broker.segment;

import org.jspecify.annotations.NullMarked;
