/**
 * Raft's RPCs as they are encoded between brokers, and their conversion to and from MicroRaft's
 * objects.
 */
@NullMarked
package dev.keel.broker.raft.message;

import org.jspecify.annotations.NullMarked;
