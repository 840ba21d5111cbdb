package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;
import java.util.Optional;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A number that a run may have, and the rule by which it is shown. */
record ReportMetric(
    String name,
    String meaning,
    ReportMetric.Rule rule,
    Function<RunResult, @Nullable Number> value) {
  enum Rule {
    /** Shown even for a system that was not correct. */
    FACT,
    /** Like all below, shown only for a system whose every run was correct. */
    UNRANKED,
    LEAST_WINS,
    MOST_WINS,
    /** The only one that ranks runs at different rates. */
    CAPACITY,
    /** The worst seed stands for the system, in place of the median. */
    WORST_SEED
  }

  /** Empty if it applies to no system. */
  Optional<ComparisonRow> row(List<RunSeries> systems) {
    List<Double> headlines =
        systems.stream().flatMap(series -> shown(series).stream()).map(this::headline).toList();
    if (headlines.isEmpty()) {
      return Optional.empty();
    }
    Spread all = Spread.of(headlines);
    boolean isContest = !all.range().isEmpty() && (rule == Rule.CAPACITY || haveOneRate(systems));
    DoublePredicate isBest = own -> isContest && wins(own, all);
    return Optional.of(
        new ComparisonRow(
            name, meaning, systems.stream().map(series -> cell(series, isBest)).toList()));
  }

  private static boolean haveOneRate(List<RunSeries> systems) {
    return systems.stream()
            .flatMap(series -> series.runs().stream())
            .map(RunResult::rateFactor)
            .distinct()
            .count()
        == 1;
  }

  private Optional<Spread> shown(RunSeries series) {
    return isWithheld(series) ? Optional.empty() : series.spread(value);
  }

  private boolean isWithheld(RunSeries series) {
    return rule != Rule.FACT && !series.correct();
  }

  private double headline(Spread spread) {
    return rule == Rule.WORST_SEED ? spread.most() : spread.median();
  }

  private ComparisonRow.Cell cell(RunSeries series, DoublePredicate isBest) {
    return shown(series)
        .map(
            spread ->
                new ComparisonRow.Cell(
                    Spread.show(headline(spread)),
                    rule == Rule.WORST_SEED ? "" : spread.range(),
                    isBest.test(headline(spread))
                        ? ComparisonRow.Tone.BEST
                        : ComparisonRow.Tone.PLAIN))
        .orElse(isWithheld(series) ? ComparisonRow.Cell.WITHHELD : ComparisonRow.Cell.ABSENT);
  }

  private boolean wins(double own, Spread all) {
    return switch (rule) {
      case FACT, UNRANKED -> false;
      case LEAST_WINS, WORST_SEED -> own == all.least();
      case MOST_WINS, CAPACITY -> own == all.most();
    };
  }
}
