package dev.keel.broker.root;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Lineup;
import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Presence;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The next map's lineups while they are being planned, and what they will ask of each broker. */
final class Draft {
  private final ClusterMap map;
  private final ClusterView view;
  private final Map<VnodeId, Lineup> lineups;

  /** For each serving disk, in the roster's order, its vnodes once all moves have been made. */
  private final Map<DiskId, Set<VnodeId>> shares = new LinkedHashMap<>();

  private final Map<DiskId, Integer> arrivals = new HashMap<>();

  Draft(ClusterMap map, ClusterView view) {
    this.map = map;
    this.view = view;
    this.lineups = map.lineups();
    map.serving().forEach(broker -> shares.put(broker.disk(), new LinkedHashSet<>()));
    lineups.replaceAll((group, lineup) -> withoutHopelessMove(lineup));
    lineups.keySet().forEach(this::count);
  }

  ClusterMap map() {
    return map.withLineups(lineups);
  }

  /** The root, and then the vnodes. */
  List<VnodeId> groups() {
    return List.copyOf(lineups.keySet());
  }

  Lineup lineup(VnodeId group) {
    return requireNonNull(lineups.get(group));
  }

  Set<DiskId> serving() {
    return shares.keySet();
  }

  boolean isServing(DiskId disk) {
    return shares.containsKey(disk);
  }

  boolean isFit(DiskId disk) {
    return isServing(disk) && view.isFit(disk);
  }

  boolean mayJoin(Lineup lineup, DiskId disk) {
    return isFit(disk) && lineup.tenureOf(disk).isEmpty();
  }

  /** A limping disk is better for a group than a missing replica. One that is stopping is not. */
  boolean mayStandIn(Lineup lineup, DiskId disk) {
    Presence seen = view.presence().get(disk);
    boolean staying = seen != null && seen.up() && !seen.condition().stopping();
    return staying && isServing(disk) && lineup.tenureOf(disk).isEmpty();
  }

  boolean isFull(DiskId disk) {
    Presence seen = view.presence().get(disk);
    return seen != null && seen.condition().full();
  }

  /** Whether enough of a group is up for it to make a move. */
  boolean hasMajority(VnodeId group) {
    List<DiskId> disks = lineup(group).disks();
    return 2 * disks.stream().filter(view::isUp).count() > disks.size();
  }

  /** Whether a group is in such good order that it may make a move that it does not need. */
  boolean isAtEase(VnodeId group) {
    return lineup(group).move() == null && lineup(group).disks().stream().allMatch(this::isFit);
  }

  /** How many vnodes a disk will have. */
  int share(DiskId disk) {
    return shares.getOrDefault(disk, Set.of()).size();
  }

  /** How many replicas are on their way to a disk. */
  int arrivals(DiskId disk) {
    return arrivals.getOrDefault(disk, 0);
  }

  /** With how many brokers {@code in} would share a vnode for the first time. */
  long newPartners(VnodeId group, DiskId in, @Nullable DiskId out) {
    return lineup(group).disks().stream()
        .filter(other -> !other.equals(out))
        .filter(
            other ->
                Collections.disjoint(
                    shares.getOrDefault(in, Set.of()), shares.getOrDefault(other, Set.of())))
        .count();
  }

  void move(VnodeId group, @Nullable DiskId in, @Nullable DiskId out) {
    check(lineup(group).move() == null, "a group makes one move at a time");
    lineups.put(group, lineup(group).with(new Move(map.epoch() + 1, in, out, false)));
    if (out != null && isServing(out)) {
      requireNonNull(shares.get(out)).remove(group);
    }
    count(group);
  }

  boolean isFirst(VnodeId group, DiskId disk) {
    return lineup(group).disks().getFirst().equals(disk);
  }

  /**
   * Gives the first place of one that has gone to whoever took over, or its stand-in would get it.
   */
  void keepLeader(VnodeId group, DiskId gone) {
    if (isFirst(group, gone)) {
      view.leaders().stream()
          .filter(hint -> hint.vnode().equals(group) && isFit(hint.leader()))
          .forEach(hint -> putFirst(group, hint.leader()));
    }
  }

  void putFirst(VnodeId group, DiskId leader) {
    lineups.put(group, lineup(group).ledBy(leader));
  }

  /** A newcomer that is up but unfit may never catch up. It is kept only for want of another. */
  private Lineup withoutHopelessMove(Lineup lineup) {
    Move move = lineup.move();
    DiskId in = move == null ? null : move.in();
    if (move == null || in == null || isFit(in)) {
      return lineup;
    }
    boolean hasRival = serving().stream().anyMatch(disk -> mayJoin(lineup, disk));
    return isServing(in) && view.isUp(in) && !hasRival ? lineup : lineup.with(move.callOff());
  }

  /** A move that cannot go on, for want of a majority, keeps no other from its newcomer. */
  private void count(VnodeId group) {
    Lineup lineup = lineup(group);
    Move move = lineup.move();
    boolean moving = move != null && !move.calledOff();
    DiskId in = move == null ? null : move.in();
    if (moving && in != null && hasMajority(group)) {
      arrivals.merge(in, 1, Integer::sum);
    }
    if (!group.equals(VnodeId.ROOT)) {
      (moving ? lineup.moved() : lineup)
          .disks().stream()
              .filter(this::isServing)
              .forEach(disk -> requireNonNull(shares.get(disk)).add(group));
    }
  }
}
