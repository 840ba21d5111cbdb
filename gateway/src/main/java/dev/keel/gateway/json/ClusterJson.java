package dev.keel.gateway.json;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.VnodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's status, as JSON.
 *
 * @param serving whether every vnode has a leader
 * @param underReplicated see {@link ClusterStatus#underReplicated}
 * @param orphanedRecords how many the {@code orphanedTails} hold in all
 */
public record ClusterJson(
    String id,
    boolean serving,
    int maxRecordBytes,
    int featureLevel,
    int underReplicated,
    List<String> offlineTopics,
    long orphanedRecords,
    List<OrphanedTailJson> orphanedTails,
    List<BrokerJson> brokers,
    List<VnodeJson> vnodes,
    List<ClusterProblem> problems) {

  /**
   * A broker, and how many vnodes it {@code leads}. What a {@code lost} one holds is being rebuilt.
   *
   * @param unresponsive it did not answer the root's leader just now, though gossip may still have
   *     it {@code up}
   * @param writeLoad the gossiped records a second that it writes, with a large record counted once
   *     for each KiB
   */
  public record BrokerJson(
      String id,
      @Nullable String zone,
      String address,
      @Nullable String http,
      boolean up,
      boolean lost,
      boolean draining,
      boolean unresponsive,
      boolean degraded,
      boolean full,
      int writeLoad,
      long leads,
      int highestFeatureLevel) {
    static BrokerJson of(Broker broker, ClusterStatus status) {
      ClusterView view = status.view();
      DiskId disk = broker.disk();
      BrokerCondition condition =
          view.isUp(disk)
              ? requireNonNull(view.liveness().get(disk)).condition()
              : BrokerCondition.HEALTHY;
      return new BrokerJson(
          broker.id().value(),
          broker.zone() == null ? null : broker.zone().value(),
          view.addressOf(disk).orElse(broker.address()).toString(),
          Optional.ofNullable(view.liveness().get(disk))
              .map(BrokerLiveness::http)
              .map(Address::toString)
              .orElse(null),
          view.isUp(disk),
          !view.map().isServing(disk),
          view.map().isDraining(disk),
          status.root() != null && status.root().unresponsive().contains(disk),
          condition.degraded(),
          condition.full(),
          condition.writeLoad(),
          status.vnodes().stream().filter(vnode -> vnode.leader().leader().equals(disk)).count(),
          broker.featureLevels().highest());
    }
  }

  /**
   * A vnode. All that follows its {@code replicas} is left out if no leader answered, and so is a
   * disk that is not on the roster.
   *
   * @param start where its arc begins on the ring, from 0 to 1
   */
  public record VnodeJson(
      int id,
      double start,
      List<String> replicas,
      @Nullable String leader,
      @Nullable Long term,
      @Nullable Integer topics,
      @Nullable Integer groups) {
    static VnodeJson of(Vnode vnode, @Nullable VnodeStatus status, ClusterView view) {
      List<String> replicas = namesOf(vnode.replicas(), view);
      double start = 0.5 + vnode.start() * 0x1p-64;
      if (status == null) {
        return new VnodeJson(vnode.id().value(), start, replicas, null, null, null, null);
      }
      return new VnodeJson(
          vnode.id().value(),
          start,
          replicas,
          view.nameOf(status.leader().leader()).map(BrokerId::value).orElse(null),
          status.leader().term().value(),
          status.topics(),
          status.groups());
    }
  }

  public static ClusterJson of(ClusterStatus status) {
    ClusterMap map = status.view().map();
    Map<VnodeId, VnodeStatus> answered = new HashMap<>();
    status.vnodes().forEach(vnode -> answered.put(vnode.leader().vnode(), vnode));
    return new ClusterJson(
        map.id().toString(),
        status.isServing(),
        map.maxRecordBytes(),
        map.featureLevel(),
        status.underReplicated(),
        status.offlineTopics(),
        status.orphanedTails().stream().mapToLong(OrphanedTail::records).sum(),
        status.orphanedTails().stream()
            .map(tail -> OrphanedTailJson.of(tail, status.view()))
            .toList(),
        map.roster().stream().map(broker -> BrokerJson.of(broker, status)).toList(),
        map.ring().vnodes().stream()
            .map(vnode -> VnodeJson.of(vnode, answered.get(vnode.id()), status.view()))
            .toList(),
        ClusterDiagnosis.of(status));
  }

  static List<String> namesOf(List<DiskId> disks, ClusterView view) {
    return view.namesOf(disks).stream().map(BrokerId::value).toList();
  }
}
