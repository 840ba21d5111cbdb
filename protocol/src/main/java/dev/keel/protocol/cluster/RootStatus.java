package dev.keel.protocol.cluster;

import java.util.List;

/**
 * The health of the root Raft group and of the brokers, as the root's leader reports it.
 *
 * @param unresponsive those that serve by the map of that {@code epoch}, but did not answer just
 *     now
 * @param votersCaughtUp whether every voter has answered since the question came, and is caught up
 * @param vnodes how many that map has
 */
public record RootStatus(
    long epoch, List<DiskId> unresponsive, boolean votersCaughtUp, int vnodes) {}
