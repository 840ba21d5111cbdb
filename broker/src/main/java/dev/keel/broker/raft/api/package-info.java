/**
 * What a user of Raft implements or is given: the state machine, the role listener, the leadership
 * of one term, and the transport.
 */
@NullMarked
package dev.keel.broker.raft.api;

import org.jspecify.annotations.NullMarked;
