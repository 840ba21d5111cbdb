package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.result.RunResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One system's runs of one workload, in the order of their seeds. */
record RunSeries(String system, List<RunResult> runs) {
  private static final int SEEDS_TO_QUOTE = 3;

  boolean correct() {
    return runs.stream().allMatch(RunResult::correct);
  }

  /** Over the runs to which the figure applies, if there are any. */
  Optional<Spread> spread(Function<RunResult, @Nullable Number> figure) {
    List<Double> values =
        runs.stream().map(figure).filter(Objects::nonNull).map(Number::doubleValue).toList();
    return values.isEmpty() ? Optional.empty() : Optional.of(Spread.of(values));
  }

  /** What a reader must know that no number says, in sentences. */
  List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (!hasConsecutiveSeeds()) {
      notes.add(system + ": a result to quote needs three or more consecutive seeds.");
    }
    if (runs.stream().anyMatch(run -> run.splits().skipped() && run.splits().asked() > 0)) {
      notes.add(system + ": forced splits were skipped.");
    }
    for (RunResult run : runs) {
      String remarks = remarks(run).map(RunSeries::sentence).collect(Collectors.joining(" "));
      if (!remarks.isEmpty()) {
        notes.add("%s, seed %d: %s".formatted(system, run.seed(), remarks));
      }
    }
    return notes;
  }

  private boolean hasConsecutiveSeeds() {
    return runs.size() >= SEEDS_TO_QUOTE
        && IntStream.range(0, runs.size())
            .allMatch(i -> runs.get(i).seed() == runs.getFirst().seed() + i);
  }

  private Stream<String> remarks(RunResult run) {
    List<String> remarks = new ArrayList<>();
    // An error may go on to quote a log, which is for the terminal.
    run.errors().forEach(error -> error.lines().findFirst().ifPresent(remarks::add));
    for (Scores.Violations breach : run.scores().violations()) {
      remarks.add(breach.kind() + ": " + breach.count());
    }
    if (run.limitedByGenerator()) {
      remarks.add("Limited by the generator");
    }
    if (correct()) {
      remarks.addAll(run.shortfalls());
    }
    return remarks.stream();
  }

  private static String sentence(String remark) {
    return remark.endsWith(".") ? remark : remark + ".";
  }
}
