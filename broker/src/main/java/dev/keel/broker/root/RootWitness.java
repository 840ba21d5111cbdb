package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.Membership;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.cluster.map.LostOrders;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.LogEnd;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.RootRemains;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This broker's part in a recovery of the root that any broker runs: it says what it has of the
 * root's state, and keeps the orders of a root that has been replaced from taking effect.
 */
public final class RootWitness {
  private static final Logger LOG = LoggerFactory.getLogger(RootWitness.class);
  private static final Duration REMINDER_PERIOD = Duration.ofSeconds(30);
  private static final Codec<RootCommand> COMMANDS = Codec.of(RootCommand.class);

  private final Membership membership;
  private final ClusterMapStore mapStore;
  private final RaftHost raft;
  private final Supplier<List<ClusterMap>> mapsOfLoggedSplits;
  private boolean hasLostOrder;

  public RootWitness(
      Loop loop,
      Membership membership,
      RaftHost raft,
      Supplier<List<ClusterMap>> mapsOfLoggedSplits) {
    this.membership = membership;
    this.mapStore = membership.mapStore();
    this.raft = raft;
    this.mapsOfLoggedSplits = mapsOfLoggedSplits;
    if (mapStore.awaitsPromisedEra()) {
      remind(loop);
    }
    mapStore.onPromise(() -> loop.schedule(REMINDER_PERIOD, () -> remind(loop)));
  }

  public void answer(Request.SurveyRoot survey, Callback<RootRemains> done) {
    if (!survey.cluster().equals(mapStore.cluster())) {
      done.refuse(ErrorCode.WRONG_CLUSTER, "This broker is of another cluster.");
    } else if (survey.promise() == null) {
      done.ok(remains(survey));
    } else if (!mapStore.promise(survey.promise(), () -> done.ok(remains(survey)))) {
      done.refuse(ErrorCode.UNAVAILABLE, "Another recovery of the root has begun.");
    }
  }

  /**
   * Whether to take a Raft message. A broker of an earlier era may pass on what the old root
   * ordered, so it must get the new map first.
   */
  public boolean admits(Notice.Raft message) {
    Era least =
        message.group().equals(VnodeId.ROOT) ? mapStore.promised() : Era.of(mapStore.epoch());
    return !least.isAfter(new Era(message.era())) && !hasLostOrder;
  }

  /** A move of an earlier era is taken up only if the recovery has kept it. */
  public boolean admits(Request.MoveReplica order) {
    return !mapStore.promised().isAfter(Era.of(order.move().epoch()))
        || (!mapStore.awaitsPromisedEra() && isKnown(order.group(), order.move(), map()));
  }

  /**
   * Stops this broker if its Raft logs hold an order that the recovered root never heard of. Their
   * groups would have other replicas, or other arcs, than the map says.
   */
  public void checkLogs() {
    ClusterMap map = map();
    Era era = Era.of(map.epoch());
    Stream<VnodeId> moved =
        raft.latestMoves().stream()
            .filter(logged -> era.isAfter(Era.of(logged.move().epoch())))
            .filter(logged -> !isKnown(logged.group(), logged.move(), map))
            .map(LoggedMove::group);
    Stream<VnodeId> split =
        mapsOfLoggedSplits.get().stream()
            .filter(ordering -> era.isAfter(Era.of(ordering.epoch())))
            .flatMap(ordering -> LostOrders.groupsIn(ordering, map, membership.self().disk()));
    Stream.concat(moved, split)
        .findFirst()
        .ifPresent(
            group -> {
              // The process takes a moment to end, in which its log could win an election.
              hasLostOrder = true;
              membership.stop(LostOrders.failure(group));
            });
  }

  private static boolean isKnown(VnodeId group, ReplicaMove move, ClusterMap map) {
    ReplicaSet replicaSet = map.replicaSets().get(group);
    return replicaSet != null && move.epoch() <= replicaSet.epoch();
  }

  private RootRemains remains(Request.SurveyRoot survey) {
    ClusterMap latest =
        Stream.concat(Stream.of(map()), mapsOfLoggedSplits.get().stream())
            .max(Comparator.comparingLong(ClusterMap::epoch))
            .orElseThrow();
    return new RootRemains(
        membership.self(),
        membership.hasNeverJoined(),
        raft.leads(VnodeId.ROOT),
        mapStore.promised(),
        mapStore.awaitsPromisedEra(),
        latestTerm(),
        latest.epoch() > survey.epoch() ? latest : null,
        raft.latestMoves().stream().filter(each -> each.move().epoch() > latest.epoch()).toList(),
        membership.accessList().current().version(),
        membership.accessList().updateFor(survey.tokens()),
        unappliedRevocations());
  }

  private Term latestTerm() {
    return Stream.concat(
            raft.logEndOf(VnodeId.ROOT).map(LogEnd::term).stream(),
            requireNonNull(membership.view()).leaders().stream()
                .filter(hint -> hint.vnode().equals(VnodeId.ROOT))
                .map(LeaderHint::term))
        .max(Comparator.comparingLong(Term::value))
        .orElse(Term.NONE);
  }

  /** The leader may have acknowledged these, and died before it could say that they committed. */
  private List<Long> unappliedRevocations() {
    return raft.unappliedCommands(VnodeId.ROOT)
        .map(COMMANDS::decode)
        .flatMap(
            command ->
                command instanceof RootCommand.RevokeToken(var request)
                    ? Stream.of(request.id())
                    : Stream.empty())
        .toList();
  }

  private void remind(Loop loop) {
    if (mapStore.awaitsPromisedEra()) {
      LOG.warn(
          "A recovery of the root was begun, and has not finished. This broker takes no new map until one does: run 'keel cluster recover root --accept-loss'.");
      loop.schedule(REMINDER_PERIOD, () -> remind(loop));
    }
  }

  private ClusterMap map() {
    return requireNonNull(mapStore.current());
  }
}
