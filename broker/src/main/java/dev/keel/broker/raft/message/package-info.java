/** Raft's messages as they are encoded between brokers. */
@NullMarked
package dev.keel.broker.raft.message;

import org.jspecify.annotations.NullMarked;
