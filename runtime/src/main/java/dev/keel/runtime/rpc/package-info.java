/**
 * RPC for brokers and clients alike: one connection to each peer, fast detection of unresponsive
 * peers, and cached routes to vnode leaders that recover without a retry storm.
 */
@NullMarked
package dev.keel.runtime.rpc;

import org.jspecify.annotations.NullMarked;
