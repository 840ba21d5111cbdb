package dev.keel.lab.benchmark.report;

import static java.util.stream.Collectors.joining;

import dev.keel.lab.benchmark.machine.MachineLimits;
import dev.keel.lab.benchmark.result.RunResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a report says, whatever form it takes. */
final class ReportTables {
  static final String KEY =
      "Each figure is the median over the seeds, with its range. The best in a row is bold. No run"
          + " is left out, and no speed is shown for a system with any run that is not correct.";

  private static final double GIB = 1 << 30;

  private ReportTables() {}

  static List<ComparisonRow.Section> compare(Comparison comparison) {
    List<RunSeries> systems = comparison.systems();
    Stream<ComparisonRow> verdicts =
        Stream.of(
            new ComparisonRow("seeds", "", systems.stream().map(ReportTables::seeds).toList()),
            verdict("correct", systems, RunResult::correct),
            verdict("meets_target", systems, RunResult::meetsTarget));
    return Stream.of(
            section("Verdict", Stream.concat(verdicts, rows(ReportMetrics.VERDICT, systems))),
            section("Waits", rows(ReportMetrics.WAITS, systems)),
            section("Faults and changes", rows(ReportMetrics.CHANGES, systems)),
            section("Cost", rows(ReportMetrics.COST, systems)),
            section("The machine's limits", rows(ReportMetrics.LIMITS, systems)))
        .filter(section -> !section.rows().isEmpty())
        .toList();
  }

  /** A sentence for each kind of machine that was used. */
  static List<String> hardware(Comparison comparison) {
    return comparison.systems().stream()
        .flatMap(series -> series.runs().stream())
        .map(run -> describe(run.machine()))
        .distinct()
        .toList();
  }

  /** A setting that was not the same in every run is given with the workloads of each value. */
  static Map<String, String> settings(RunSeries series) {
    Map<String, String> settings = new LinkedHashMap<>();
    series.runs().stream()
        .flatMap(run -> run.settings().keySet().stream())
        .distinct()
        .forEach(name -> settings.put(name, setting(series, name)));
    return settings;
  }

  private static String setting(RunSeries series, String name) {
    Map<String, Set<String>> workloadsByValue = new LinkedHashMap<>();
    for (RunResult run : series.runs()) {
      String value = run.settings().getOrDefault(name, "not set");
      workloadsByValue.computeIfAbsent(value, first -> new TreeSet<>()).add(run.workload());
    }
    return workloadsByValue.size() == 1
        ? workloadsByValue.keySet().iterator().next()
        : workloadsByValue.entrySet().stream()
            .map(entry -> entry.getKey() + " (" + String.join(", ", entry.getValue()) + ")")
            .collect(joining("; "));
  }

  private static String describe(MachineLimits machine) {
    return "%d cores of %s, %s GiB of memory, a disk with %s, %s, %s."
        .formatted(
            machine.cores(),
            machine.cpuModel(),
            Spread.show(machine.memoryBytes() / GIB),
            machine.fileSystem(),
            machine.os(),
            machine.jvm());
  }

  private static ComparisonRow.Section section(String heading, Stream<ComparisonRow> rows) {
    return new ComparisonRow.Section(heading, rows.toList());
  }

  private static Stream<ComparisonRow> rows(List<ReportMetric> figures, List<RunSeries> systems) {
    return figures.stream().flatMap(figure -> figure.row(systems).stream());
  }

  private static ComparisonRow.Cell seeds(RunSeries series) {
    String seeds = series.runs().stream().map(run -> "" + run.seed()).collect(joining(", "));
    return new ComparisonRow.Cell(seeds, "", ComparisonRow.Tone.PLAIN);
  }

  private static ComparisonRow verdict(
      String name, List<RunSeries> systems, Predicate<RunResult> holds) {
    return new ComparisonRow(
        name, "", systems.stream().map(series -> verdict(series, holds)).toList());
  }

  private static ComparisonRow.Cell verdict(RunSeries series, Predicate<RunResult> holds) {
    long passed = series.runs().stream().filter(holds).count();
    return passed == series.runs().size()
        ? new ComparisonRow.Cell("yes", "", ComparisonRow.Tone.GOOD)
        : new ComparisonRow.Cell(
            "no",
            passed == 0 ? "" : passed + " of " + series.runs().size() + " runs",
            ComparisonRow.Tone.BAD);
  }
}
