/**
 * Cluster membership: which brokers exist, and whether this one may serve. It combines gossip and
 * failure detection with the cluster map and bootstrap. The rest of the broker sees {@link
 * dev.keel.broker.cluster.Membership}, which lives on the control loop.
 */
@NullMarked
package dev.keel.broker.cluster;

import org.jspecify.annotations.NullMarked;
