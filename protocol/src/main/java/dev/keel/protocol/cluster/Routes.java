package dev.keel.protocol.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ClusterView} that one client needs. Its size depends on the client's
 * question, and not on the cluster's size.
 *
 * @param epoch of the cluster map that it was taken from
 * @param brokers those that were asked for, the arcs' replicas, and the watchers of both
 */
public record Routes(
    ClusterLineage lineage,
    long epoch,
    int maxRecordBytes,
    boolean inMinority,
    List<Arc> arcs,
    List<BrokerRoute> brokers) {
  /** A vnode, and the hashes that it owns: from {@code first} to {@code last}, both included. */
  public record Arc(
      VnodeId vnode, long first, long last, List<DiskId> replicas, @Nullable LeaderHint leader) {}

  public record BrokerRoute(DiskId disk, Address address, List<DiskId> watchers) {}

  /**
   * The routes to the vnodes that own some hashes, and to some brokers. A broker that is not known
   * is left out.
   */
  public static Routes in(
      ClusterView view,
      Function<VnodeId, @Nullable LeaderHint> leaderOf,
      List<Long> hashes,
      List<DiskId> disks) {
    ClusterMap map = view.map();
    List<Arc> arcs =
        hashes.stream()
            .map(map.ring()::indexOf)
            .distinct()
            .map(
                index -> {
                  Vnode vnode = map.ring().vnodes().get(index);
                  return new Arc(
                      vnode.id(),
                      vnode.start(),
                      map.ring().lastHashOf(index),
                      vnode.replicaSet().hosts().stream().map(ReplicaIncarnation::disk).toList(),
                      leaderOf.apply(vnode.id()));
                })
            .toList();
    List<BrokerRoute> brokers =
        Stream.concat(disks.stream(), arcs.stream().flatMap(arc -> arc.replicas().stream()))
            .distinct()
            .flatMap(disk -> Stream.concat(Stream.of(disk), map.watchersOf(disk).stream()))
            .distinct()
            .flatMap(
                disk ->
                    view
                        .addressOf(disk)
                        .map(address -> new BrokerRoute(disk, address, map.watchersOf(disk)))
                        .stream())
            .toList();
    return new Routes(
        map.lineage(), map.epoch(), map.maxRecordBytes(), view.inMinority(), arcs, brokers);
  }

  /** The routes to every vnode and every broker. */
  public static Routes allIn(ClusterView view) {
    Map<VnodeId, LeaderHint> leaders = new HashMap<>();
    view.leaders().forEach(hint -> leaders.put(hint.vnode(), hint));
    return in(
        view,
        leaders::get,
        view.map().ring().vnodes().stream().map(Vnode::start).toList(),
        view.map().roster().stream().map(Broker::disk).toList());
  }
}
