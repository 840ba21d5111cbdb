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
 * @param epoch of the latest move, ended or not
 * @param founders the voters with which the group's log begins
 */
public record Lineup(
    List<Tenure> replicas, @Nullable Move move, long epoch, List<DiskId> founders) {
  public static Lineup founding(List<DiskId> disks) {
    return new Lineup(disks.stream().map(Tenure::founding).toList(), null, 0, List.copyOf(disks));
  }

  public List<DiskId> disks() {
    return replicas.stream().map(Tenure::disk).toList();
  }

  /** The replicas and any newcomer, which ranks just above the one that it replaces. */
  public List<Tenure> hosts() {
    Tenure newcomer = move == null ? null : move.newcomer();
    if (move == null || newcomer == null) {
      return replicas;
    }
    List<Tenure> hosts = new ArrayList<>(replicas);
    hosts.add(move.out() == null ? hosts.size() : disks().indexOf(move.out()), newcomer);
    return hosts;
  }

  public Optional<Tenure> tenureOf(DiskId disk) {
    return hosts().stream().filter(tenure -> tenure.disk().equals(disk)).findFirst();
  }

  /** Whether a tenure has ended. One that began under a later map than this is merely unknown. */
  public boolean isOver(Tenure tenure) {
    return tenure.since() <= epoch && !hosts().contains(tenure);
  }

  public Lineup with(Move ordered) {
    return new Lineup(replicas, ordered, ordered.epoch(), founders);
  }

  /** The lineup once any move has been made. */
  public Lineup moved() {
    DiskId out = move == null ? null : move.out();
    List<Tenure> staying = hosts().stream().filter(host -> !host.disk().equals(out)).toList();
    return new Lineup(staying, null, epoch, founders);
  }

  /** The lineup once its move has been undone. */
  public Lineup unmoved() {
    return new Lineup(replicas, null, epoch, founders);
  }

  public Lineup ledBy(DiskId leader) {
    List<Tenure> reordered =
        replicas.stream()
            .sorted(Comparator.comparing(replica -> !replica.disk().equals(leader)))
            .toList();
    return new Lineup(reordered, move, epoch, founders);
  }
}
