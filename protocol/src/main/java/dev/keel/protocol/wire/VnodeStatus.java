package dev.keel.protocol.wire;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.List;
import java.util.Map;

/**
 * A vnode's health, as its leader reports it.
 *
 * @param underReplicated how many of its segments lack a whole copy on a broker that is up
 * @param missingDisks the disks that are not serving, but are still named by one of its segments
 * @param epoch of the map by which it judged those two
 * @param votersCaughtUp whether every voter has answered since the question came, and is caught up
 * @param offlineTopics those with a range that has lost a majority of its replicas
 * @param orphanedTails those that may have been acknowledged
 * @param segmentsToDrain for each draining disk that is still needed, by how many segments
 * @param pausedRetention the topics whose retention awaits an operator, after a recovery
 * @param givenUpHolders the given-up disks that must keep their copies, should they return
 */
public record VnodeStatus(
    LeaderHint leader,
    int topics,
    int groups,
    int underReplicated,
    List<DiskId> missingDisks,
    long epoch,
    boolean votersCaughtUp,
    List<String> offlineTopics,
    List<OrphanedTail> orphanedTails,
    Map<DiskId, Integer> segmentsToDrain,
    List<String> pausedRetention,
    List<DiskId> givenUpHolders) {}
