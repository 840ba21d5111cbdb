package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.Membership;
import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.cluster.map.RootCommand;
import dev.keel.broker.cluster.map.RootState;
import dev.keel.broker.raft.RaftHost;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.RootStatus;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This broker's replica of the root group. While it leads, it has a {@link ClusterController}. */
public final class RootReplica implements RoleListener<RootCommand, ClusterMap> {
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);

  private final Loop loop;
  private final Membership membership;
  private final RaftHost raft;
  private final VnodeRouter router;
  private final Duration lostAfter;
  private @Nullable ClusterController controller;

  public RootReplica(
      Loop loop, Membership membership, RaftHost raft, VnodeRouter router, Duration lostAfter) {
    this.loop = loop;
    this.membership = membership;
    this.raft = raft;
    this.router = router;
    this.lostAfter = lostAfter;
  }

  /** Starts the replica, which gives {@code listener} its changes of role. */
  public void start(ReplicaSet replicaSet, RoleListener<RootCommand, ClusterMap> listener) {
    Codec<RootCommand> codec = Codec.of(RootCommand.class);
    if (raft.awaitsRecovery(VnodeId.ROOT, replicaSet)) {
      // Until this is done the root has no leader, so the saved map is the recovery's own.
      ClusterMap map = requireNonNull(membership.view()).map();
      var first = new RootCommand.Recover(map, membership.accessList().current());
      raft.recover(VnodeId.ROOT, replicaSet, codec, new RootState(() -> {}), first);
    }
    raft.start(VnodeId.ROOT, replicaSet, codec, membership.newRootState(), listener);
  }

  @Override
  public void lead(Leadership<RootCommand, ClusterMap> leadership) {
    membership.rootListener().lead(leadership);
    controller = new ClusterController(loop, membership, router, lostAfter);
  }

  @Override
  public void resign() {
    membership.rootListener().resign();
    requireNonNull(controller).resign();
    controller = null;
  }

  @Override
  public void leaderIs(@Nullable LeaderHint leader) {
    membership.rootListener().leaderIs(leader);
  }

  public void splitVnode(Request.SplitVnode request, Callback<Done> done) {
    if (controller == null) {
      done.fail(Failure.notLeader(raft.likelyLeaderOf(VnodeId.ROOT)));
    } else {
      controller.splitVnode(request, done);
    }
  }

  /** Runs {@code action} if this replica leads, and otherwise sends the caller to the leader. */
  public void ifLeading(Callback<?> done, Runnable action) {
    if (controller == null) {
      done.fail(Failure.notLeader(raft.likelyLeaderOf(VnodeId.ROOT)));
    } else {
      action.run();
    }
  }

  /** Every broker is asked, since gossip would take seconds to notice one that has just gone. */
  public void inspect(Callback<RootStatus> done) {
    raft.checkVoters(
        VnodeId.ROOT, done.delegateFailure(allVotersLive -> findUnreachable(allVotersLive, done)));
  }

  private void findUnreachable(boolean allVotersLive, Callback<RootStatus> done) {
    ClusterView view = requireNonNull(membership.view());
    Gather.<Broker, List<DiskId>>all(
        view.map().serving(),
        (broker, unreachable) ->
            membership.ping(
                broker,
                PING_TIMEOUT,
                reached -> unreachable.ok(reached ? List.of() : List.of(broker.disk()))),
        done.delegateFailure(
            unreachable ->
                done.ok(
                    new RootStatus(
                        view.map().epoch(),
                        unreachable.stream().flatMap(List::stream).toList(),
                        allVotersLive && allHave(view.map()),
                        view.map().ring().vnodes().size()))));
  }

  /**
   * A broker with an older map may still run a replica that a move has removed. If its disk was
   * restored, one more restored disk could revive the old voters with it.
   */
  private boolean allHave(ClusterMap map) {
    ClusterMapStore store = membership.mapStore();
    return store.epoch() == map.epoch()
        && map.serving().stream().map(Broker::disk).noneMatch(store.peerEpochs()::hasAnotherMap);
  }
}
