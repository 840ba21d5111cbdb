package dev.keel.broker.topic;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Presence;
import dev.keel.protocol.segment.Placement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The standing of every broker at one moment, so that a sweep of many segments asks only once. */
final class Standings {
  private final ClusterView view;
  private final Map<DiskId, Standing> reputed = new HashMap<>();
  private final Map<DiskId, Standing> offered = new LinkedHashMap<>();

  Standings(TopicContext context) {
    view = context.view().get();
    for (Broker broker : view.map().roster()) {
      DiskId disk = broker.disk();
      Standing standing = Standing.of(disk, view);
      reputed.put(disk, standing);
      offered.put(
          disk, standing.answers() && context.replicas().isDown(disk) ? Standing.DOWN : standing);
    }
  }

  /** In the order of the roster. */
  List<DiskId> disks() {
    return List.copyOf(offered.keySet());
  }

  /** For work that a broker has already. A hiccup of this broker's own link takes none away. */
  Standing of(DiskId disk) {
    return reputed.getOrDefault(disk, Standing.LOST);
  }

  /** For new work, which is not sent to a broker that this one cannot reach just now. */
  Standing forNewWork(DiskId disk) {
    return offered.getOrDefault(disk, Standing.LOST);
  }

  /** The standing of the best broker for new work, at rank 0, or of the next best, and so on. */
  Standing atRank(int rank) {
    return offered.values().stream().sorted().skip(rank).findFirst().orElse(Standing.LOST);
  }

  /** The brokers than which none is better for new work. */
  List<DiskId> best() {
    Standing top = atRank(0);
    return offered.keySet().stream().filter(disk -> forNewWork(disk) == top).toList();
  }

  /** A writer that has started again since is as good as down. */
  Standing ofWriter(Placement placement) {
    return bootOf(placement.writer()).value() > placement.boot().value()
        ? Standing.DOWN
        : of(placement.writer());
  }

  /** Whether every question here has the same answer as it had then. */
  boolean isSameAs(Standings earlier) {
    return reputed.equals(earlier.reputed)
        && offered.equals(earlier.offered)
        && offered.keySet().stream().allMatch(disk -> bootOf(disk).equals(earlier.bootOf(disk)));
  }

  Boot bootOf(DiskId disk) {
    Presence seen = view.presence().get(disk);
    return seen == null ? new Boot(0) : seen.boot();
  }
}
