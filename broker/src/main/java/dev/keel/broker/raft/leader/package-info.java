/**
 * What a Raft leader does in one term: it batches proposals, confirms reads by ReadIndex, transfers
 * leadership and changes the group's membership.
 */
@NullMarked
package dev.keel.broker.raft.leader;

import org.jspecify.annotations.NullMarked;
