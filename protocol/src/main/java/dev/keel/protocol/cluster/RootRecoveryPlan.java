package dev.keel.protocol.cluster;

import java.util.List;

/**
 * What a recovery of the root would do, or has done.
 *
 * @param replicas the root's new replicas
 * @param silent the brokers that did not answer, so that what only they know is lost
 * @param replaced those whose disks are given up for empty ones with the same id
 * @param newClusterId whether those two kinds are half of the roster, and so may go on by
 *     themselves
 */
public record RootRecoveryPlan(
    List<BrokerId> replicas,
    List<BrokerId> silent,
    List<BrokerId> replaced,
    boolean newClusterId) {}
