/** One Raft node on the control loop: its writes, its messages and its state machine. */
@NullMarked
package dev.keel.broker.raft.node;

import org.jspecify.annotations.NullMarked;
