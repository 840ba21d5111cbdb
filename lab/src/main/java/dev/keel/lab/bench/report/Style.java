package dev.keel.lab.bench.report;

import dev.keel.lab.bench.judge.Scores;
import dev.keel.lab.bench.result.RunResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/** The look of a report, in which a system keeps its colour from chart to chart. */
record Style(List<String> systems) {
  private static final int COLOURS = 5;

  static Style of(List<RunResult> runs) {
    return new Style(Comparison.bySystem(runs).stream().map(Series::system).toList());
  }

  static String sheet() {
    try (InputStream css = Style.class.getResourceAsStream("/dev/keel/lab/benchmark/report/report.css")) {
      return new String(css.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String colour(Series series) {
    return "colour-" + systems.indexOf(series.system()) % COLOURS;
  }

  /** A line for each system that was correct. */
  List<Trace> traces(Comparison comparison, Function<Scores.Second, Double> wait) {
    return comparison.systems().stream()
        .filter(Series::correct)
        .map(series -> Trace.of(series, colour(series), wait))
        .filter(trace -> !trace.waitMsBySecond().isEmpty())
        .toList();
  }
}
