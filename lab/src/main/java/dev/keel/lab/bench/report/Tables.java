package dev.keel.lab.bench.report;

import static java.util.stream.Collectors.joining;

import dev.keel.lab.bench.machine.MachineLimits;
import dev.keel.lab.bench.result.RunResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a report says, whatever form it takes. */
final class Tables {
  static final String KEY =
      "Each figure is the median over the seeds, with its range. The best in a row is bold. No run"
          + " is left out, and no speed is shown for a system with any run that is not correct.";

  private static final double GIB = 1 << 30;

  private Tables() {}

  static List<Row.Section> compare(Comparison comparison) {
    List<Series> systems = comparison.systems();
    Stream<Row> verdicts =
        Stream.of(
            new Row("seeds", "", systems.stream().map(Tables::seeds).toList()),
            verdict("correct", systems, RunResult::correct),
            verdict("meets_target", systems, RunResult::meetsTarget));
    return Stream.of(
            section("Verdict", Stream.concat(verdicts, rows(Figures.VERDICT, systems))),
            section("Waits", rows(Figures.WAITS, systems)),
            section("Faults and changes", rows(Figures.CHANGES, systems)),
            section("Cost", rows(Figures.COST, systems)),
            section("The machine's limits", rows(Figures.LIMITS, systems)))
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
  static Map<String, String> settings(Series series) {
    Map<String, String> settings = new LinkedHashMap<>();
    series.runs().stream()
        .flatMap(run -> run.settings().keySet().stream())
        .distinct()
        .forEach(name -> settings.put(name, setting(series, name)));
    return settings;
  }

  private static String setting(Series series, String name) {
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

  private static Row.Section section(String heading, Stream<Row> rows) {
    return new Row.Section(heading, rows.toList());
  }

  private static Stream<Row> rows(List<Figure> figures, List<Series> systems) {
    return figures.stream().flatMap(figure -> figure.row(systems).stream());
  }

  private static Row.Cell seeds(Series series) {
    String seeds = series.runs().stream().map(run -> "" + run.seed()).collect(joining(", "));
    return new Row.Cell(seeds, "", Row.Tone.PLAIN);
  }

  private static Row verdict(String name, List<Series> systems, Predicate<RunResult> holds) {
    return new Row(name, "", systems.stream().map(series -> verdict(series, holds)).toList());
  }

  private static Row.Cell verdict(Series series, Predicate<RunResult> holds) {
    long passed = series.runs().stream().filter(holds).count();
    return passed == series.runs().size()
        ? new Row.Cell("yes", "", Row.Tone.GOOD)
        : new Row.Cell(
            "no",
            passed == 0 ? "" : passed + " of " + series.runs().size() + " runs",
            Row.Tone.BAD);
  }
}
