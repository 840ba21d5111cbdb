package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.cluster.Membership;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.Router;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the root's leader does unasked, for one term. In each round it works out what the map should
 * be, and proposes that as one change.
 */
final class Steward {
  private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
  private static final Duration ROUND = Duration.ofMillis(200);
  private static final Duration BETWEEN_INSPECTIONS = Duration.ofSeconds(2);

  private final Membership membership;
  private final Absences absences;
  private final Inquiries inquiries;
  private final List<Timer> timers;
  private boolean revising;

  Steward(Loop loop, Membership membership, Router router, Duration lostAfter) {
    this.membership = membership;
    this.absences = new Absences(lostAfter.dividedBy(ROUND));
    this.inquiries = new Inquiries(router);
    this.timers =
        List.of(
            loop.every(ROUND, this::runRound),
            loop.every(BETWEEN_INSPECTIONS, () -> inquiries.askAboutTheLost(view().map())));
  }

  void resign() {
    timers.forEach(Timer::cancel);
  }

  private void runRound() {
    ClusterView view = view();
    absences.endRound(view);
    inquiries.orderMoves(view.map());
    if (revising || view.inMinority()) {
      return;
    }
    ClusterMap map = view.map();
    ClusterMap next = Planner.plan(inquiries.applyTo(map.withLost(absences.lost(view))), view);
    if (!next.equals(map)) {
      revising = true;
      membership.revise(
          next.inNextEpoch(),
          result -> {
            revising = false;
            if (result instanceof Result.Ok<ClusterMap>(var revised)) {
              announce(map, revised);
            }
          });
    }
  }

  private static void announce(ClusterMap before, ClusterMap after) {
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
