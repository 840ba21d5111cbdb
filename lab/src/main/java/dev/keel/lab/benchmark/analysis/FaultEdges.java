package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;

/** The starts and ends of a workload's faults, and how long a run took to settle after each. */
final class FaultEdges {
  private record Edge(int fault, Scores.Edge kind, long nanos, long closeNanos) {}

  private final List<Edge> edges = new ArrayList<>();

  FaultEdges(List<ScheduledFault> faults) {
    for (int i = 0; i < faults.size(); i++) {
      ScheduledFault fault = faults.get(i);
      // A second that the window reaches into belongs to it.
      long closeNanos = TimeSpan.nanos(Math.ceil(fault.window().toNanos() / 1e9));
      edges.add(new Edge(i, Scores.Edge.START, TimeSpan.nanos(fault.atS()), closeNanos));
      if (fault.forS() > 0) {
        edges.add(
            new Edge(i, Scores.Edge.END, TimeSpan.nanos(fault.atS() + fault.forS()), closeNanos));
      }
    }
    edges.sort(Comparator.comparingLong(Edge::nanos));
  }

  /** A bad second is put down to the last edge before its end. */
  List<Scores.Settling> settlings(NavigableSet<Long> badSecondEnds) {
    List<Scores.Settling> settlings = new ArrayList<>();
    for (Edge edge : edges) {
      long untilNanos =
          edges.stream()
              .mapToLong(Edge::nanos)
              .filter(next -> next > edge.nanos())
              .reduce(edge.closeNanos(), Math::min);
      Long settledNanos = badSecondEnds.floor(untilNanos);
      long tookNanos = settledNanos == null ? 0 : Math.max(0, settledNanos - edge.nanos());
      settlings.add(
          new Scores.Settling(edge.fault(), edge.kind(), edge.nanos() / 1e9, tookNanos / 1e9));
    }
    return settlings;
  }
}
