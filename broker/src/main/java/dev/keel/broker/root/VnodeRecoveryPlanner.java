package dev.keel.broker.root;

import dev.keel.broker.cluster.Membership;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.cluster.VnodeRecoveryPlan;
import dev.keel.protocol.cluster.ZoneRule;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The root's part in recovering a vnode that has lost its majority for good. One new map gives the
 * vnode its survivor and two new replicas, raises its {@link RecoveryFence}, and takes the lost
 * replicas off the roster. All the rest follows from that map.
 */
public final class VnodeRecoveryPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(VnodeRecoveryPlanner.class);

  private final Membership membership;
  private final ClusterView view;
  private final ClusterMap map;
  private final RandomGenerator random;

  public VnodeRecoveryPlanner(Membership membership, RandomGenerator random) {
    this.random = random;
    this.membership = membership;
    this.view = Objects.requireNonNull(membership.view());
    this.map = view.map();
  }

  public void answer(Request.RecoverVnode request, Callback<VnodeRecoveryPlan> done) {
    Vnode vnode = map.ring().find(request.vnode()).orElse(null);
    VnodeRecoveryPlan accepted = request.accepted();
    if (view.inMinority()) {
      done.fail(Failure.MINORITY);
    } else if (vnode == null) {
      done.refuse(ErrorCode.BAD_REQUEST, "There is no " + request.vnode() + ".");
    } else if (accepted != null && vnode.fence().count() > accepted.recoveries()) {
      done.ok(accepted);
    } else {
      done.<List<DiskId>>delegateFailure(replicas -> answer(vnode, replicas, accepted, done))
          .complete(newReplicasOf(vnode));
    }
  }

  private void answer(
      Vnode vnode,
      List<DiskId> replicas,
      @Nullable VnodeRecoveryPlan accepted,
      Callback<VnodeRecoveryPlan> done) {
    var plan =
        new VnodeRecoveryPlan(
            withOtherHalf(vnode),
            vnode.fence().count(),
            survivorOf(vnode).flatMap(view::nameOf).orElse(null),
            view.namesOf(map.lost()));
    if (accepted == null) {
      done.ok(plan);
    } else if (!accepted.vnodes().equals(plan.vnodes())
        || !Objects.equals(accepted.survivor(), plan.survivor())) {
      done.refuse(ErrorCode.CONFLICT, "The vnode's replicas have changed meanwhile: look again.");
    } else {
      membership.replaceMap(
          ordering(plan.vnodes(), replicas),
          Callback.of(
              ordered -> {
                LOG.warn(
                    "An operator has ordered the recovery of {}, on brokers {}.",
                    plan.vnodes(),
                    view.namesOf(replicas));
                done.ok(plan);
              },
              failure ->
                  done.fail(
                      failure.code() == ErrorCode.CONFLICT
                          ? Failure.refused(ErrorCode.UNAVAILABLE, failure.message())
                          : failure)));
    }
  }

  /** The survivor, if there is one, comes first. */
  private Result<List<DiskId>> newReplicasOf(Vnode vnode) {
    if (!hasLostItsMajority(vnode)) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "There is nothing to recover: that needs two replicas of "
              + vnode.id()
              + " to be lost, not just down. A recovery that has been ordered goes on by itself.");
    }
    Optional<DiskId> survivor = survivorOf(vnode);
    if (survivor.filter(disk -> !view.isUp(disk) || !map.isServing(disk)).isPresent()) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "The last replica of "
              + vnode.id()
              + " is not serving: start its broker, or wait until that is lost too.");
    }
    Map<DiskId, Integer> shares = new HashMap<>();
    map.ring()
        .vnodes()
        .forEach(each -> each.replicas().forEach(disk -> shares.merge(disk, 1, Integer::sum)));
    Stream<DiskId> others =
        map.serving().stream()
            .map(Broker::disk)
            .filter(disk -> view.isUp(disk) && !map.isDraining(disk))
            .sorted(
                Comparator.comparing((DiskId disk) -> !view.isFit(disk))
                    .thenComparingInt(disk -> shares.getOrDefault(disk, 0)));
    List<DiskId> replicas =
        map.zoneRule().select(Stream.concat(survivor.stream(), others), ZoneRule.REPLICAS);
    return replicas.size() == ZoneRule.REPLICAS
        ? Result.ok(replicas)
        : Result.refused(
            ErrorCode.CONFLICT,
            "Too few brokers are up for three replicas: first add some, in the lost ones' zones if they had any.");
  }

  /**
   * The newcomers of a recovery cannot go on if its survivor is lost before they have the state.
   */
  private boolean hasLostItsMajority(Vnode vnode) {

    ReplicaRecovery last = vnode.replicaSet().recovery();
    return view.vnodesWithoutMajority().contains(vnode.id())
        || (last != null
            && lostHostsOf(vnode).contains(last.survivor().disk())
            && lastLeaderOf(vnode.id())
                .filter(hint -> !last.term().isAfter(hint.term()) && view.isUp(hint.leader()))
                .isEmpty());
  }

  /**
   * A move can leave two. The last leader has the most of the log, and a newcomer may have little.
   */
  private Optional<DiskId> survivorOf(Vnode vnode) {
    Stream<DiskId> leader =
        lastLeaderOf(vnode.id())
            .map(LeaderHint::leader)
            .filter(disk -> vnode.replicaSet().incarnationOf(disk).isPresent())
            .stream();
    return Stream.of(leader, vnode.replicas().stream(), hostsOf(vnode))
        .flatMap(Function.identity())
        .filter(disk -> !view.isGone(disk))
        .findFirst();
  }

  /** The halves of a pending split share their replicas, so that split can never be completed. */
  private List<VnodeId> withOtherHalf(Vnode vnode) {
    Stream<VnodeId> child =
        map.ring().pendingChildren().stream()
            .filter(each -> vnode.id().equals(each.parent()))
            .map(Vnode::id);
    return Stream.of(Stream.of(vnode.id()), Stream.ofNullable(vnode.parent()), child)
        .flatMap(Function.identity())
        .toList();
  }

  private ClusterMap ordering(List<VnodeId> vnodes, List<DiskId> replicas) {
    Ring ring =
        new Ring(
            map.ring().vnodes().stream()
                .map(vnode -> vnodes.contains(vnode.id()) ? recovered(vnode, replicas) : vnode)
                .toList());
    List<DiskId> lost =
        vnodes.stream()
            .flatMap(id -> lostHostsOf(map.ring().find(id).orElseThrow()).stream())
            .toList();
    ClusterMap next =
        map.withRing(ring)
            .withRoster(
                map.roster().stream().filter(broker -> !lost.contains(broker.disk())).toList())
            .inNextEpoch();
    return isHalfGone() ? next.forkedAs(new ClusterId(random.nextLong())) : next;
  }

  /** So many may go on by themselves. Those that an earlier recovery has shut out do not count. */
  private boolean isHalfGone() {
    long gone =
        map.givenUpAfter(map.lineage().lastRecoveryEpoch()).stream()
            .map(ClusterMap.FormerDisk::disk)
            .distinct()
            .filter(disk -> view.isGone(disk) && map.uses(disk) && map.fencedSince(disk) == 0)
            .count();
    return 2 * gone >= map.roster().size();
  }

  private Vnode recovered(Vnode vnode, List<DiskId> replicas) {
    // The count keeps terms rising even if nobody remembers those after an ancestor's recovery.
    long highestTerm =
        Math.max(
            Term.afterRecoveries(vnode.fence().count()).value(),
            lastLeaderOf(vnode.id()).map(hint -> hint.term().value()).orElse(0L));
    ReplicaSet replicaSet =
        vnode
            .replicaSet()
            .recovered(
                replicas.getFirst(),
                replicas.subList(1, replicas.size()),
                map.epoch() + 1,
                new Term(highestTerm));
    return new Vnode(
        vnode.id(), vnode.start(), replicaSet, null, vnode.fence().next(lostHostsOf(vnode)));
  }

  private List<DiskId> lostHostsOf(Vnode vnode) {
    return hostsOf(vnode).filter(view::isGone).toList();
  }

  private static Stream<DiskId> hostsOf(Vnode vnode) {
    return vnode.replicaSet().hosts().stream().map(ReplicaIncarnation::disk);
  }

  private Optional<LeaderHint> lastLeaderOf(VnodeId vnode) {
    return view.leaders().stream().filter(hint -> hint.vnode().equals(vnode)).findFirst();
  }
}
