/**
 * The topic side of a vnode's leader: it dispatches requests, runs the periodic jobs and revokes
 * permits.
 */
@NullMarked
package dev.keel.broker.topic.leader;

import org.jspecify.annotations.NullMarked;
