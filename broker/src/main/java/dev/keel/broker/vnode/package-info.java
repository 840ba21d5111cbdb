/**
 * A broker's replicas of vnodes. A vnode is a Raft group that holds the topics and consumer groups
 * on one arc of the hash ring.
 */
@NullMarked
package dev.keel.broker.vnode;

import org.jspecify.annotations.NullMarked;
