package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.Membership;
import dev.keel.broker.liveness.LostBrokerDetector;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's control loop, which runs on the root's leader for one term. In each round it
 * computes the next cluster map, with lost brokers, vnode splits and replica moves, and proposes it
 * as one change.
 */
final class ClusterController {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterController.class);
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final Duration LOST_BROKER_POLL_PERIOD = Duration.ofSeconds(2);

  private final Membership membership;
  private final LostBrokerDetector lostBrokers;
  private final VnodeLeaderPoller poller;
  private final VnodeSplitPlanner splits;
  private final List<Timer> timers;
  private boolean proposing;

  ClusterController(Loop loop, Membership membership, VnodeRouter router, Duration lostAfter) {
    this.membership = membership;
    this.lostBrokers = new LostBrokerDetector(lostAfter.dividedBy(ROUND));
    this.poller = new VnodeLeaderPoller(router);
    this.splits = new VnodeSplitPlanner(loop, router, membership::compareMapsWith);
    membership.findDispensableDisksWith(disk -> poller.isDispensable(disk, view().map()));
    this.timers =
        List.of(
            loop.every(ROUND, this::runRound),
            loop.every(LOST_BROKER_POLL_PERIOD, () -> poller.pollLostBrokers(view().map())));
  }

  void resign() {
    timers.forEach(Timer::cancel);
    splits.resign();
  }

  void splitVnode(Request.SplitVnode request, Callback<Done> done) {
    splits.request(request, view(), done);
  }

  private void runRound() {
    ClusterView view = view();
    lostBrokers.endRound(view);
    poller.requestMoves(view.map());
    splits.follow(view.map());
    if (proposing || view.inMinority()) {
      return;
    }
    ClusterMap map = view.map();
    ClusterMap updated = splits.applyTo(poller.applyTo(map.withLost(lostBrokers.lost(view))), view);
    ClusterMap next =
        VnodeSplitPlanner.withoutMovesOfSplitting(
            ReplicaPlanner.plan(updated, view, poller::isOutOfReach), updated);
    if (!next.equals(map)) {
      proposing = true;
      membership.replaceMap(
          next.inNextEpoch(),
          result -> {
            proposing = false;
            if (result instanceof Result.Ok<ClusterMap>(var revised)) {
              logChanges(map, revised);
              splits.follow(revised);
            }
          });
    }
  }

  private static void logChanges(ClusterMap before, ClusterMap after) {
    after.ring().pendingChildren().stream()
        .filter(child -> before.ring().find(child.id()).isEmpty())
        .forEach(
            child ->
                LOG.info(
                    "Splitting {}: {} takes the upper half of its arc.",
                    child.parent(),
                    child.id()));
    for (Broker broker : before.roster()) {
      DiskId disk = broker.disk();
      if (after.broker(disk).isEmpty()) {
        LOG.info(
            "All that broker {} held has been rebuilt, and it is off the roster.", broker.id());
      } else if (before.isServing(disk) && !after.isServing(disk)) {
        LOG.warn("Broker {} is taken for lost. What it held will be rebuilt.", broker.id());
      } else if (!before.isServing(disk) && after.isServing(disk)) {
        LOG.info("Broker {} was taken for lost, but is back.", broker.id());
      }
    }
  }

  private ClusterView view() {
    return requireNonNull(membership.view());
  }
}
