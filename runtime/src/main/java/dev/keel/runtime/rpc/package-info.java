/**
 * Calls over connections, for brokers and clients alike: one link to each peer, quick suspicion of
 * silent ones, and routes to vnode leaders that settle without a storm.
 */
@NullMarked
package dev.keel.runtime.rpc;

import org.jspecify.annotations.NullMarked;
