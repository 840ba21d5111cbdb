/** A broker's replicas of vnodes: each joins one Raft group to the topics and groups on its arc. */
@NullMarked
package dev.keel.broker.vnode;

import org.jspecify.annotations.NullMarked;
