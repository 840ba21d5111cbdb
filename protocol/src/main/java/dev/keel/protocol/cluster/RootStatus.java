package dev.keel.protocol.cluster;

import java.util.List;

/**
 * What the root's leader says of its group, and of the brokers.
 *
 * @param unresponsive those that serve by the map of that {@code epoch}, but did not answer just
 *     now
 * @param votersCaughtUp whether every voter has answered since the question came, and is caught up
 */
public record RootStatus(long epoch, List<DiskId> unresponsive, boolean votersCaughtUp) {}
