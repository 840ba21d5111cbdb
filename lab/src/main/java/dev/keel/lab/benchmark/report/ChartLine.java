package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One system's line on a chart: a wait in each second, over the seeds. */
record ChartLine(String system, String colour, SortedMap<Integer, Spread> waitMsBySecond) {
  static ChartLine of(RunSeries series, String colour, Function<Scores.Second, Double> wait) {
    var spread =
        Collectors.collectingAndThen(Collectors.mapping(wait, Collectors.toList()), Spread::of);
    return new ChartLine(
        series.system(),
        colour,
        series.runs().stream()
            .flatMap(run -> run.scores().timeline().stream())
            .collect(Collectors.groupingBy(Scores.Second::second, TreeMap::new, spread)));
  }
}
