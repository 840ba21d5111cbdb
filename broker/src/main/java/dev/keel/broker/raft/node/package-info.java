/**
 * One MicroRaft node, run on the control loop, with the filters on its messages: the flush barrier,
 * election priority, and the suppression of empty appends.
 */
@NullMarked
package dev.keel.broker.raft.node;

import org.jspecify.annotations.NullMarked;
