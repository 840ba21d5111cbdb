package dev.keel.protocol.wire;

import dev.keel.protocol.access.AccessList;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that one broker has of the root's state, from which a recovery builds it again.
 *
 * @param empty whether its disk has never been on the roster
 * @param era the latest that it has a map of, or has promised
 * @param unfinished whether it has promised an era, and has no map of it
 * @param term the root's latest, as far as it knows
 * @param map its latest, on its own or in a vnode's log; or null if the caller has that
 * @param moves those in its Raft logs that its map lacks
 * @param tokens what the caller's list lacks, or its first page
 * @param revocations the tokens whose revocation is in its log of the root, and is not applied yet
 */
public record RootRemains(
    Broker broker,
    boolean empty,
    boolean leadsRoot,
    Era era,
    boolean unfinished,
    Term term,
    @Nullable ClusterMap map,
    List<LoggedMove> moves,
    AccessList.Version tokenVersion,
    AccessList.@Nullable Update tokens,
    List<Long> revocations) {}
