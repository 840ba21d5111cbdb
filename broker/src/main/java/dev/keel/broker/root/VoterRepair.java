package dev.keel.broker.root;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.wire.Request.ReportVoters;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Brings a vnode's log and the map together again, after a late rollback has taken a move out of
 * one of them. The map then has a replica that is no voter, and the log a voter that has deleted
 * its Raft log. Neither can take the other's place, so one move replaces both with a newcomer.
 *
 * <p>That is an ordinary change of voters, made by the group's own majority. So a wrong report
 * could cost a needless move, but no entry.
 */
final class VoterRepair {
  private final Map<VnodeId, ReportVoters> reports = new LinkedHashMap<>();

  void note(ReportVoters report) {
    reports.put(report.vnode(), report);
  }

  /** The map with those moves. A leader repeats its report for as long as it is true. */
  ClusterMap applyTo(ClusterMap map, ClusterView view) {
    if (reports.isEmpty()) {
      return map;
    }
    ReplicaPlan plan = new ReplicaPlan(map, view, (group, disk) -> false);
    reports.keySet().retainAll(plan.groups());
    reports.values().forEach(report -> repair(plan, report));
    reports.clear();
    return plan.map();
  }

  private static void repair(ReplicaPlan plan, ReportVoters report) {
    VnodeId group = report.vnode();
    ReplicaSet set = plan.replicaSet(group);
    if (set.move() != null || set.epoch() != report.replicaSetEpoch()) {
      return;
    }
    List<DiskId> onlyInMap = disksOf(set.replicas(), report.voters());
    List<DiskId> onlyInLog = disksOf(report.voters(), set.replicas());
    List<DiskId> out = Stream.concat(onlyInMap.stream(), onlyInLog.stream()).distinct().toList();
    if (onlyInMap.size() == 1) {
      plan.serving().stream()
          .filter(disk -> plan.isFit(disk) && plan.admits(group, disk, onlyInMap.getFirst()))
          .min(Comparator.comparing(plan::isFull).thenComparingInt(plan::share))
          .ifPresent(
              in ->
                  plan.move(
                      group, List.of(in), out.stream().filter(disk -> !disk.equals(in)).toList()));
    } else if (onlyInMap.isEmpty() && !out.isEmpty()) {
      plan.move(group, List.of(), out);
    }
  }

  private static List<DiskId> disksOf(
      List<ReplicaIncarnation> replicas, List<ReplicaIncarnation> except) {
    return replicas.stream()
        .filter(replica -> !except.contains(replica))
        .map(ReplicaIncarnation::disk)
        .toList();
  }
}
