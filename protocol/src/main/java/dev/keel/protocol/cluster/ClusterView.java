package dev.keel.protocol.cluster;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One broker's view of the cluster: the agreed map, and the hints that gossip adds to it.
 *
 * @param inMinority whether that broker can reach fewer than half of the roster, itself included
 * @param emptyDisks those that {@link #countsAsEmpty count as empty}
 */
public record ClusterView(
    ClusterMap map,
    Map<DiskId, BrokerLiveness> liveness,
    List<LeaderHint> leaders,
    boolean inMinority,
    Map<DiskId, EmptyDisk> emptyDisks) {
  public Optional<Address> addressOf(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null ? Optional.of(seen.address()) : map.broker(disk).map(Broker::address);
  }

  public ClusterView withoutKafka() {
    return new ClusterView(map.withoutKafka(), liveness, leaders, inMinority, emptyDisks);
  }

  /** Exact for the broker that serves by this view. For any other it is only what gossip heard. */
  public Tenure tenureOf(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen == null || seen.tenure() == null ? Tenure.FIRST : seen.tenure();
  }

  /** Whether a disk's latest boot has yet to tell if it may have lost writes. */
  public boolean isUnsettled(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.tenure() == null;
  }

  /**
   * Whether a replica set that needs all of its replicas may take this one to have answered with
   * nothing: an operator has given the disk up, or an empty broker stands in for it.
   */
  public boolean countsAsEmpty(DiskId disk) {
    return emptyDisks.containsKey(disk);
  }

  /** Such a disk is never {@link #isUp up}, even while it runs. */
  public boolean isGivenUp(@Nullable DiskId disk) {
    return disk != null && emptyDisks.getOrDefault(disk, EmptyDisk.REPLACED) != EmptyDisk.REPLACED;
  }

  public boolean isBackForExport(DiskId disk) {
    return emptyDisks.get(disk) == EmptyDisk.BACK_FOR_EXPORT;
  }

  /** The disks without which some replica set cannot go on, though most of its replicas answer. */
  public Set<DiskId> awaitedDisks() {
    return liveness.values().stream()
        .filter(BrokerLiveness::up)
        .flatMap(broker -> broker.condition().awaited().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The Kafka listeners that may lead: their brokers are up, and not suspected or stopping. */
  public Stream<Address> fitKafkaListeners() {
    return kafkaListeners(seen -> seen.up() && !seen.suspected() && !seen.condition().stopping());
  }

  public Stream<Address> kafkaListeners(Predicate<BrokerLiveness> chosen) {
    return map.roster().stream()
        .filter(
            broker -> Optional.ofNullable(liveness.get(broker.disk())).filter(chosen).isPresent())
        .map(Broker::kafka)
        .filter(Objects::nonNull)
        .map(KafkaEndpoint::address);
  }

  public boolean isUp(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.up();
  }

  /** Whether a broker should be given work: it is up, and not stopping, degraded or draining. */
  public boolean isFit(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && isStaying(seen) && !seen.condition().degraded();
  }

  /** Whether a broker would be fit, were it not degraded. */
  public boolean isOnlyDegraded(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.condition().degraded() && isStaying(seen);
  }

  private boolean isStaying(BrokerLiveness seen) {
    return seen.up() && !seen.condition().stopping() && !map.isDraining(seen.disk());
  }

  /** Whether a disk is down, and lost or off the roster. */
  public boolean isGone(DiskId disk) {
    return !map.isServing(disk) && !isUp(disk);
  }

  /**
   * Those of which most replicas are {@link #isGone gone}, before a move or after it. A move needs
   * both majorities, and one that could be called off would have been long before its newcomer was
   * lost.
   */
  public List<VnodeId> vnodesWithoutMajority() {
    return map.ring().vnodes().stream()
        .filter(vnode -> areMostGone(vnode.replicaSet()) || areMostGone(vnode.replicaSet().moved()))
        .map(Vnode::id)
        .toList();
  }

  private boolean areMostGone(ReplicaSet set) {
    return 2 * set.disks().stream().filter(this::isGone).count() > set.replicas().size();
  }

  public boolean isSuspected(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.suspected();
  }

  public boolean isSlow(DiskId disk) {
    BrokerLiveness seen = liveness.get(disk);
    return seen != null && seen.condition().slow();
  }

  /** Whether a replica of the vnode that is up has no free space for more metadata. */
  public boolean isFullForMetadata(VnodeId vnode) {
    return conditionsOf(vnode).anyMatch(BrokerCondition::fullForMetadata);
  }

  /**
   * Whether a replica of the vnode needs its last space for deletions. That stops no failover while
   * most replicas have space for records.
   */
  public boolean isFullForSeals(VnodeId vnode, boolean forAReader) {
    return conditionsOf(vnode)
            .map(BrokerCondition::sealSpace)
            .anyMatch(space -> forAReader ? space == SealSpace.NONE : space != SealSpace.FOR_ALL)
        && 2 * conditionsOf(vnode).filter(BrokerCondition::full).count()
            > map.replicasOf(vnode).size();
  }

  private Stream<BrokerCondition> conditionsOf(VnodeId vnode) {
    return map.replicasOf(vnode).stream()
        .map(liveness::get)
        .filter(seen -> seen != null && seen.up())
        .map(BrokerLiveness::condition);
  }

  /**
   * The operator's name for the broker that has this disk. There is none if the disk has been
   * replaced or dropped, or has joined since this view was taken.
   */
  public Optional<BrokerId> nameOf(DiskId disk) {
    return map.broker(disk).map(Broker::id);
  }

  /** The names of those of the disks that have one. */
  public List<BrokerId> namesOf(List<DiskId> disks) {
    return disks.stream().flatMap(disk -> nameOf(disk).stream()).toList();
  }
}
