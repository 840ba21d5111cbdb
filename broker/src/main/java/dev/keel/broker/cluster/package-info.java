/**
 * How a broker knows who else there is, and whether it may answer: SWIM gossip, the founding of a
 * cluster, and the root group's roster. The rest of the broker sees {@link
 * dev.keel.broker.cluster.Membership}, which lives on the control loop.
 */
@NullMarked
package dev.keel.broker.cluster;

import org.jspecify.annotations.NullMarked;
