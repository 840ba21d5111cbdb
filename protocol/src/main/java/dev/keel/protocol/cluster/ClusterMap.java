package dev.keel.protocol.cluster;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's roster and vnode placement, which the root Raft group replicates. Every broker
 * keeps a copy on its own disk, so the root is never on the path of a record or a commit.
 *
 * @param epoch rises with each change, and jumps to a new {@link Era} when the root is recovered
 * @param maxRecordBytes the most that one record's key, value and headers may hold together
 * @param lost the roster's disks that have been down for too long, until they return
 * @param featureLevel a broker writes nothing that a build of this level could not read. It only
 *     rises, when an operator asks
 * @param departures the roster's disks that an operator is draining
 * @param former the last disks to leave the roster, oldest first. An undeclared restore begins a
 *     second history with the same id and the same epochs, and these tell the two apart
 * @param losses the roster's disks that have ever been lost, each as of its latest loss
 * @param forks the changes of the cluster's id
 */
public record ClusterMap(
    ClusterId id,
    long epoch,
    int maxRecordBytes,
    List<Broker> roster,
    ReplicaSet root,
    Ring ring,
    List<DiskId> lost,
    int featureLevel,
    Map<DiskId, Departure> departures,
    List<FormerDisk> former,
    List<FormerDisk> losses,
    List<ClusterLineage.Fork> forks) {
  /** A disk that has left the roster or been lost, and the last epoch before that. */
  public record FormerDisk(DiskId disk, long lastEpoch) {
    /** Whether this is news to that disk, if it has the map of that epoch. */
    public boolean isNewsTo(DiskId asker, long epoch) {
      return disk.equals(asker) && lastEpoch >= epoch;
    }
  }

  public static final int DEFAULT_MAX_RECORD_BYTES = 1 << 20;

  /**
   * The highest limit on records that a cluster may choose. Such a record still fits in a frame.
   */
  public static final int HIGHEST_MAX_RECORD_BYTES = 8 << 20;

  private static final int MAX_FORMER_DISKS = 512;

  public ClusterMap {
    roster = Roster.of(roster);
    lost = DiskIndexedList.ofDisks(lost);
  }

  public ClusterLineage lineage() {
    return new ClusterLineage(id, forks);
  }

  public Optional<Broker> broker(DiskId disk) {
    return Optional.ofNullable(Roster.of(roster).find(disk));
  }

  public Optional<Broker> brokerNamed(BrokerId name) {
    return roster.stream().filter(broker -> broker.id().equals(name)).findFirst();
  }

  /** A draining broker serves what it has, but is given nothing new. */
  public boolean isDraining(DiskId disk) {
    return departures.containsKey(disk);
  }

  /**
   * The disks that may keep replicas: those that serve or are {@link #awaited}, unless draining.
   */
  public List<DiskId> staying() {
    return Stream.concat(serving().stream().map(Broker::disk), awaited().stream())
        .filter(disk -> !isDraining(disk))
        .toList();
  }

  public boolean isLost(DiskId disk) {
    return DiskIndexedList.ofDisks(lost).find(disk) != null;
  }

  /** Whether a disk is on the roster and not lost. What any other disk held is to be rebuilt. */
  public boolean isServing(DiskId disk) {
    return !isLost(disk) && broker(disk).isPresent();
  }

  /**
   * The disks that have been lost or have left the roster after an epoch, even if they are back.
   */
  public List<FormerDisk> givenUpAfter(long earlierEpoch) {
    return earlierEpoch >= epoch
        ? List.of()
        : Stream.concat(losses.stream(), former.stream())
            .filter(each -> each.lastEpoch() >= earlierEpoch)
            .toList();
  }

  public boolean wasGivenUpAfter(DiskId disk, long earlierEpoch) {
    return givenUpAfter(earlierEpoch).stream().anyMatch(each -> each.disk().equals(disk));
  }

  /** The epoch since which a {@link RecoveryFence} has shut a disk out, or zero if none does. */
  public long fencedSince(DiskId disk) {
    return broker(disk).isPresent()
        ? 0
        : ring.vnodes().stream()
            .filter(vnode -> vnode.fence().disks().contains(disk))
            .mapToLong(Vnode::recoveryEpoch)
            .max()
            .orElse(0);
  }

  /**
   * The same, but a recovery of the root counts too, for a disk that has left and holds no replica.
   */
  public long fencedByAnyRecoverySince(DiskId disk) {
    boolean isGone = hasLeft(disk) && !hasReplicaOn(disk);
    return Math.max(fencedSince(disk), isGone ? Era.of(epoch).firstEpoch() : 0);
  }

  /** The roster without the lost. */
  public List<Broker> serving() {
    return roster.stream().filter(broker -> !isLost(broker.disk())).toList();
  }

  public ZoneRule zoneRule() {
    return Roster.of(roster).zoneRule().whileDeparting(departures.keySet());
  }

  public Copysets copysets() {
    return Roster.of(roster).copysets();
  }

  /**
   * The brokers of the zones that are wholly lost, if fewer than three zones remain. Unless
   * drained, they keep their places on the roster and in replica sets, since their replicas have
   * nowhere else to go.
   */
  public List<DiskId> awaited() {
    List<Broker> serving = serving();
    if (lost.isEmpty() || new ZoneRule(serving).zoneCount() >= ZoneRule.REPLICAS) {
      return List.of();
    }
    Set<Zone> remaining =
        serving.stream()
            .flatMap(broker -> Stream.ofNullable(broker.zone()))
            .collect(Collectors.toSet());
    return lost.stream()
        .filter(disk -> !isDraining(disk))
        .filter(
            disk -> zoneRule().zoneOf(disk).filter(zone -> !remaining.contains(zone)).isPresent())
        .toList();
  }

  /**
   * The brokers that ping this one all the time, and report on it to whoever asks. They are those
   * whose segments it follows, so they are in other zones, and under load the pings cost nothing.
   */
  public List<DiskId> watchersOf(DiskId disk) {
    return copysets().watchersOf(disk);
  }

  /** The brokers among whose {@link #watchersOf watchers} this one is. */
  public List<DiskId> watchedBy(DiskId disk) {
    return copysets().watchedBy(disk);
  }

  /** The replicas of a vnode or of the root; none if there is no such vnode. */
  public List<DiskId> replicasOf(VnodeId id) {
    if (id.equals(VnodeId.ROOT)) {
      return root.disks();
    }
    return ring.find(id).map(Vnode::replicas).orElse(List.of());
  }

  /** Whether the root or any vnode has a replica on a disk, which may have left the roster. */
  public boolean hasReplicaOn(DiskId disk) {
    return replicaSets().values().stream().anyMatch(set -> set.incarnationOf(disk).isPresent());
  }

  /** Whether a disk is on the roster, or has left it and still has a replica. */
  public boolean uses(DiskId disk) {
    return broker(disk).isPresent() || hasReplicaOn(disk);
  }

  /**
   * Whether this map cannot descend from one of that earlier epoch which had the disk on its
   * roster. A recovery of the root may have missed the last epochs of the era before, so that
   * proves nothing.
   */
  public boolean hasNeverHad(DiskId disk, long earlierEpoch) {
    return earlierEpoch < epoch && recallsAllSince(earlierEpoch) && !hasRecordOf(disk);
  }

  /**
   * Whether the other's roster has a disk that had not joined by this map, or not in its history.
   */
  public boolean lacksAJoinOf(ClusterMap other) {
    return lacksAJoinOf(other.epoch, other.rosterDisks());
  }

  public boolean lacksAJoinOf(long otherEpoch, List<DiskId> otherRoster) {
    return recallsAllSince(otherEpoch) && !otherRoster.stream().allMatch(this::hasRecordOf);
  }

  public List<DiskId> rosterDisks() {
    return roster.stream().map(Broker::disk).toList();
  }

  /** Whether a caller has joined after this map, or in a history that a restore has ended. */
  public boolean isStranger(@Nullable DiskId caller) {
    return caller != null && !caller.equals(DiskId.NONE) && !hasRecordOf(caller);
  }

  /** Whether a disk is in use, or among the last to have left the roster. */
  public boolean hasRecordOf(DiskId disk) {
    return broker(disk).isPresent()
        || former.stream().anyMatch(left -> left.disk().equals(disk))
        || hasReplicaOn(disk);
  }

  /** Whether a disk is known to have left the roster. It may still have a replica. */
  public boolean hasLeft(DiskId disk) {
    return broker(disk).isEmpty() && hasRecordOf(disk);
  }

  private boolean recallsAllSince(long otherEpoch) {
    return Era.of(otherEpoch).equals(Era.of(epoch))
        && (former.size() < MAX_FORMER_DISKS || former.getFirst().lastEpoch() < otherEpoch);
  }

  /** Every Raft group: the root, and then the vnodes in the order of the ring. */
  public Map<VnodeId, ReplicaSet> replicaSets() {
    Map<VnodeId, ReplicaSet> replicaSets = new LinkedHashMap<>();
    replicaSets.put(VnodeId.ROOT, root);
    ring.vnodes().forEach(vnode -> replicaSets.put(vnode.id(), vnode.replicaSet()));
    return replicaSets;
  }

  public ClusterMap withReplicaSets(Map<VnodeId, ReplicaSet> changed) {
    List<Vnode> vnodes =
        ring.vnodes().stream()
            .map(old -> old.with(changed.getOrDefault(old.id(), old.replicaSet())))
            .toList();
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        roster,
        changed.getOrDefault(VnodeId.ROOT, root),
        new Ring(vnodes),
        lost,
        featureLevel,
        departures,
        former,
        losses,
        forks);
  }

  /** A disk that leaves the roster is no longer lost or departing. */
  public ClusterMap withRoster(List<Broker> brokers) {
    List<DiskId> stillLost = brokers.stream().map(Broker::disk).filter(this::isLost).toList();
    Roster next = Roster.of(brokers);
    List<FormerDisk> left =
        Stream.concat(
                former.stream(),
                roster.stream()
                    .map(Broker::disk)
                    .filter(disk -> next.find(disk) == null)
                    .map(disk -> new FormerDisk(disk, epoch)))
            .toList();
    Map<DiskId, Departure> stillDeparting = new LinkedHashMap<>(departures);
    stillDeparting.keySet().removeIf(disk -> next.find(disk) == null);
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        next,
        root,
        ring,
        stillLost,
        featureLevel,
        Collections.unmodifiableMap(stillDeparting),
        List.copyOf(left.subList(Math.max(0, left.size() - MAX_FORMER_DISKS), left.size())),
        losses.stream().filter(loss -> next.find(loss.disk()) != null).toList(),
        forks);
  }

  /** For a client. Kafka's listeners name topics, which its token may have no right to know. */
  public ClusterMap withoutKafka() {
    return withRoster(roster.stream().map(Broker::withoutKafka).toList());
  }

  public ClusterMap withRing(Ring changed) {
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        roster,
        root,
        changed,
        lost,
        featureLevel,
        departures,
        former,
        losses,
        forks);
  }

  public ClusterMap withLost(List<DiskId> disks) {
    List<DiskId> fresh = disks.stream().filter(disk -> !isLost(disk)).toList();
    List<FormerDisk> latest =
        Stream.concat(
                losses.stream().filter(loss -> !fresh.contains(loss.disk())),
                fresh.stream().map(disk -> new FormerDisk(disk, epoch)))
            .toList();
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        roster,
        root,
        ring,
        disks,
        featureLevel,
        departures,
        former,
        latest,
        forks);
  }

  public ClusterMap withFeatureLevel(int level) {
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        roster,
        root,
        ring,
        lost,
        level,
        departures,
        former,
        losses,
        forks);
  }

  /** The highest feature level that every serving broker can speak. */
  public int attainableFeatureLevel() {
    return serving().stream()
        .mapToInt(broker -> broker.featureLevels().highest())
        .min()
        .orElse(featureLevel);
  }

  /** A null {@code departure} cancels one. */
  public ClusterMap withDeparture(DiskId disk, @Nullable Departure departure) {
    Map<DiskId, Departure> next = new LinkedHashMap<>(departures);
    next.compute(disk, (same, old) -> departure);
    return new ClusterMap(
        id,
        epoch,
        maxRecordBytes,
        roster,
        root,
        ring,
        lost,
        featureLevel,
        Collections.unmodifiableMap(next),
        former,
        losses,
        forks);
  }

  public ClusterMap with(ClusterLineage lineage) {
    return new ClusterMap(
        lineage.id(),
        epoch,
        maxRecordBytes,
        roster,
        root,
        ring,
        lost,
        featureLevel,
        departures,
        former,
        losses,
        lineage.forks());
  }

  /** This map as the first of a new cluster, which a recovery has made. */
  public ClusterMap forkedAs(ClusterId next) {
    return with(lineage().recoveredAs(next, epoch));
  }

  /** For a map from a Raft log, which a declared restore leaves with the earlier id. */
  public ClusterMap following(ClusterLineage saved) {
    return saved.supersedes(lineage()) ? with(saved) : this;
  }

  public ClusterMap inNextEpoch() {
    return inEpoch(epoch + 1);
  }

  public ClusterMap inEpoch(long next) {
    return new ClusterMap(
        id,
        next,
        maxRecordBytes,
        roster,
        root,
        ring,
        lost,
        featureLevel,
        departures,
        former,
        losses,
        forks);
  }
}
