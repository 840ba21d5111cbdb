package dev.keel.broker.root;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Lineup;
import dev.keel.protocol.cluster.VnodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas and leaders should be. It is pure, and plans only the next few moves.
 *
 * <ol>
 *   <li>A move to a broker that has gone, or is no longer fit, is called off.
 *   <li>Replicas on disks that no longer serve are replaced.
 *   <li>Once that is done, the root is given its proper size, and shares of vnodes are evened out.
 *   <li>Once nothing moves, so are leaderships, one at a time.
 * </ol>
 *
 * <p>A replica goes to a full disk, and a repair to a limping one, only as a last resort. It goes
 * to the broker with the smallest share, and among equals to one that has the group's other
 * replicas as partners already. It leaves a healthy broker only for one that has at least two
 * fewer, so every such move is a gain and the planning comes to rest. A move leaves the leader
 * where it is if it can, since each change of leader is felt by clients.
 */
final class Planner {
  /** How many replicas may be on their way to one broker. It bounds the rate of copying. */
  static final int REPAIRS_AT_ONCE = 4;

  private static final int SHIFTS_AT_ONCE = 2;

  /** A replica that might go to a given broker. */
  private record Offer(VnodeId group, DiskId from) {}

  private final Draft draft;

  private Planner(Draft draft) {
    this.draft = draft;
  }

  /**
   * The map with its next moves, which bear the next epoch.
   *
   * @param view says only who is up and fit
   */
  static ClusterMap plan(ClusterMap map, ClusterView view) {
    Draft draft = new Draft(map, view);
    Planner planner = new Planner(draft);
    boolean repairing = false;
    for (VnodeId group : draft.groups()) {
      repairing |= planner.repair(group);
    }
    if (!repairing) {
      planner.resizeRoot();
      planner.evenOutShares();
      if (draft.groups().stream().allMatch(group -> draft.lineup(group).move() == null)) {
        new LeaderSpread(draft).takeAStep();
      }
    }
    return draft.map();
  }

  /** Says whether the group's repair is under way, or waits only for its turn. */
  private boolean repair(VnodeId group) {
    Lineup lineup = draft.lineup(group);
    DiskId gone =
        lineup.disks().stream().filter(disk -> !draft.isServing(disk)).findFirst().orElse(null);
    if (gone == null || !draft.hasMajority(group)) {
      return false;
    }
    if (lineup.move() != null) {
      return true;
    }
    if (group.equals(VnodeId.ROOT) && lineup.replicas().size() > rootSize()) {
      draft.move(group, null, gone);
      return true;
    }
    Optional<DiskId> best =
        bestNewcomer(group, gone, draft::mayJoin)
            .or(() -> bestNewcomer(group, gone, draft::mayStandIn));
    best.filter(in -> draft.arrivals(in) < REPAIRS_AT_ONCE)
        .ifPresent(
            in -> {
              draft.keepLeader(group, gone);
              draft.move(group, in, gone);
            });
    return best.isPresent();
  }

  private void resizeRoot() {
    if (draft.isAtEase(VnodeId.ROOT)) {
      List<DiskId> root = draft.lineup(VnodeId.ROOT).disks();
      if (root.size() > rootSize()) {
        draft.move(VnodeId.ROOT, null, root.getLast());
      } else if (root.size() < rootSize()) {
        bestNewcomer(VnodeId.ROOT, null, draft::mayJoin)
            .ifPresent(in -> draft.move(VnodeId.ROOT, in, null));
      }
    }
  }

  private int rootSize() {
    return ClusterMap.rootReplicasAmong(draft.serving().size());
  }

  private Optional<DiskId> bestNewcomer(
      VnodeId group, @Nullable DiskId out, BiPredicate<Lineup, DiskId> eligible) {
    return draft.serving().stream()
        .filter(disk -> eligible.test(draft.lineup(group), disk))
        .min(
            Comparator.comparing(draft::isFull)
                .thenComparingInt(draft::share)
                .thenComparingLong(disk -> draft.newPartners(group, disk, out)));
  }

  /** Only the poorest brokers receive, or a replica might have to move twice. */
  private void evenOutShares() {
    int largest = draft.serving().stream().mapToInt(draft::share).max().orElse(0);
    for (int shifts = 0; shifts < SHIFTS_AT_ONCE; shifts++) {
      List<DiskId> fit =
          draft.serving().stream()
              .filter(disk -> draft.isFit(disk) && !draft.isFull(disk))
              .toList();
      int smallest = fit.stream().mapToInt(draft::share).min().orElse(largest);
      for (DiskId in : fit) {
        if (draft.share(in) == smallest
            && largest >= smallest + 2
            && draft.arrivals(in) < SHIFTS_AT_ONCE) {
          bestOffer(in).ifPresent(offer -> draft.move(offer.group(), in, offer.from()));
        }
      }
    }
  }

  private Optional<Offer> bestOffer(DiskId in) {
    return draft.groups().stream()
        .filter(group -> !group.equals(VnodeId.ROOT) && draft.isAtEase(group))
        .filter(group -> draft.mayJoin(draft.lineup(group), in))
        .flatMap(group -> draft.lineup(group).disks().stream().map(from -> new Offer(group, from)))
        .filter(offer -> draft.share(offer.from()) >= draft.share(in) + 2)
        .min(
            Comparator.<Offer>comparingInt(offer -> -draft.share(offer.from()))
                .thenComparingLong(offer -> draft.newPartners(offer.group(), in, offer.from()))
                .thenComparing(offer -> draft.isFirst(offer.group(), offer.from())));
  }
}
