package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.result.RunResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/** The look of a report, in which a system keeps its colour from chart to chart. */
record ReportStyle(List<String> systems) {
  private static final int COLOURS = 5;

  static ReportStyle of(List<RunResult> runs) {
    return new ReportStyle(Comparison.bySystem(runs).stream().map(RunSeries::system).toList());
  }

  static String sheet() {
    try (InputStream css = ReportStyle.class.getResourceAsStream("report.css")) {
      return new String(css.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String colour(RunSeries series) {
    return "colour-" + systems.indexOf(series.system()) % COLOURS;
  }

  /** A line for each system that was correct. */
  List<ChartLine> traces(Comparison comparison, Function<Scores.Second, Double> wait) {
    return comparison.systems().stream()
        .filter(RunSeries::correct)
        .map(series -> ChartLine.of(series, colour(series), wait))
        .filter(trace -> !trace.waitMsBySecond().isEmpty())
        .toList();
  }
}
