package dev.keel.protocol.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one Raft group, as the root knows them. A disk keeps its replica for exactly as
 * long as it is among the {@link #hosts}.
 *
 * @param replicas those before any {@code move}. The first that is fit leads
 * @param epoch of the latest move or recovery, ended or not
 * @param initialVoters the voters with which the group's log begins
 * @param recovery the latest, ended or not
 * @param seeded whether its log began with a state, as that of a split's child does
 */
public record ReplicaSet(
    List<ReplicaIncarnation> replicas,
    @Nullable ReplicaMove move,
    long epoch,
    List<DiskId> initialVoters,
    @Nullable ReplicaRecovery recovery,
    boolean seeded) {
  public static ReplicaSet initial(List<DiskId> disks) {
    return first(disks, false);
  }

  public static ReplicaSet ofChild(List<DiskId> disks) {
    return first(disks, true);
  }

  private static ReplicaSet first(List<DiskId> disks, boolean seeded) {
    return new ReplicaSet(
        disks.stream().map(ReplicaIncarnation::initial).toList(),
        null,
        0,
        List.copyOf(disks),
        null,
        seeded);
  }

  public List<ReplicaIncarnation> initialReplicas() {
    return initialVoters.stream().map(ReplicaIncarnation::initial).toList();
  }

  public List<DiskId> disks() {
    return replicas.stream().map(ReplicaIncarnation::disk).toList();
  }

  /** The replicas and any replica being added, which ranks just above the one that it replaces. */
  public List<ReplicaIncarnation> hosts() {
    if (move == null || move.in().isEmpty()) {
      return replicas;
    }
    List<ReplicaIncarnation> hosts = new ArrayList<>(replicas);
    hosts.addAll(
        move.out().isEmpty() ? hosts.size() : disks().indexOf(move.out().getFirst()),
        move.addedReplicas());
    return hosts;
  }

  public Optional<ReplicaIncarnation> incarnationOf(DiskId disk) {
    return hosts().stream().filter(incarnation -> incarnation.disk().equals(disk)).findFirst();
  }

  /**
   * Whether a replica incarnation has ended. One that began under a later map than this is merely
   * unknown.
   */
  public boolean hasEnded(ReplicaIncarnation incarnation) {
    return incarnation.since() <= epoch && !hosts().contains(incarnation);
  }

  public ReplicaSet with(ReplicaMove ordered) {
    return new ReplicaSet(replicas, ordered, ordered.epoch(), initialVoters, recovery, seeded);
  }

  /** The replica set once any move has been made. */
  public ReplicaSet moved() {
    List<DiskId> out = move == null ? List.of() : move.out();
    List<ReplicaIncarnation> staying =
        hosts().stream().filter(host -> !out.contains(host.disk())).toList();
    return new ReplicaSet(staying, null, epoch, initialVoters, recovery, seeded);
  }

  /** The replica set once its move has been undone. */
  public ReplicaSet unmoved() {
    return new ReplicaSet(replicas, null, epoch, initialVoters, recovery, seeded);
  }

  /**
   * The replica set in which {@code survivor} keeps its log, and every other incarnation has ended.
   * If it is not among the hosts, the group begins again with nothing.
   *
   * @param mapEpoch of the map that will have this replica set
   * @param highestKnown the latest term of the group that anyone has heard of
   */
  public ReplicaSet recovered(
      DiskId survivor, List<DiskId> newcomers, long mapEpoch, Term highestKnown) {
    List<ReplicaIncarnation> voters = new ArrayList<>();
    voters.add(incarnationOf(survivor).orElse(new ReplicaIncarnation(survivor, mapEpoch)));
    newcomers.forEach(disk -> voters.add(new ReplicaIncarnation(disk, mapEpoch)));
    return recovered(voters, mapEpoch, highestKnown);
  }

  /** The same, but the first disk too is a new incarnation, and has only the recovery's command. */
  public ReplicaSet recreated(List<DiskId> disks, long mapEpoch, Term highestKnown) {
    return recovered(
        disks.stream().map(disk -> new ReplicaIncarnation(disk, mapEpoch)).toList(),
        mapEpoch,
        highestKnown);
  }

  private ReplicaSet recovered(List<ReplicaIncarnation> voters, long mapEpoch, Term highestKnown) {
    Term last =
        recovery != null && recovery.term().isAfter(highestKnown) ? recovery.term() : highestKnown;
    var order = new ReplicaRecovery(mapEpoch, List.copyOf(voters), last.afterRecovery());
    return new ReplicaSet(order.voters(), null, mapEpoch, initialVoters, order, seeded);
  }

  public ReplicaSet ledBy(DiskId leader) {
    List<ReplicaIncarnation> reordered =
        replicas.stream()
            .sorted(Comparator.comparing(replica -> !replica.disk().equals(leader)))
            .toList();
    return new ReplicaSet(reordered, move, epoch, initialVoters, recovery, seeded);
  }
}
