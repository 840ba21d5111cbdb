/**
 * SWIM gossip, with Lifeguard's local health. It spreads addresses, liveness and leader hints, and
 * guides placement and repair. It is too slow to drive failover.
 */
@NullMarked
package dev.keel.broker.liveness.gossip;

import org.jspecify.annotations.NullMarked;
