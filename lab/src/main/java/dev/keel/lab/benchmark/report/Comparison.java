package dev.keel.lab.benchmark.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keel.lab.benchmark.result.RunResult;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;

/** The systems that ran one workload at the same rate and length, or searched for its capacity. */
record Comparison(String title, List<RunSeries> systems) {
  /** Workloads come in the order given. Keel is first in each, and the rest follow by name. */
  static List<Comparison> of(List<RunResult> runs) {
    return runs.stream()
        .collect(groupingBy(Comparison::titleOf, LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .map(group -> new Comparison(group.getKey(), bySystem(group.getValue())))
        .toList();
  }

  static List<RunSeries> bySystem(List<RunResult> runs) {
    return runs.stream()
        .sorted(Comparator.comparingLong(RunResult::seed))
        .collect(groupingBy(RunResult::system, TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(group -> new RunSeries(group.getKey(), group.getValue()))
        .sorted(Comparator.comparing(series -> !series.system().equals("keel")))
        .toList();
  }

  static String titleOf(RunResult run) {
    StringBuilder title = new StringBuilder(run.workload());
    if (run.capacityEventsPerS() != null) {
      title.append(", capacity search");
    } else if (run.rateFactor() != 1) {
      title.append(", at ").append(run.rateFactor()).append(" times the rate");
    }
    if (run.timeFactor() != 1) {
      title.append(", phases ").append(run.timeFactor()).append(" times as long");
    }
    return title.toString();
  }

  /** Any run will do to say when phases ended and faults were due. */
  RunResult example() {
    return systems.getFirst().runs().getFirst();
  }

  List<String> notes() {
    return systems.stream().flatMap(series -> series.notes().stream()).toList();
  }
}
