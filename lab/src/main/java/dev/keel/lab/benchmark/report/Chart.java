package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.result.RunResult;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Waits over time, on a log scale: each system's median as a line, and its range as a band. */
final class Chart {
  private static final double LEFT = 64;
  private static final double RIGHT = 984;
  private static final double TOP = 24;
  private static final double BOTTOM = 254;
  private static final double SHORTEST_MS = 0.01;
  private static final int MOST_TICKS = 14;

  private final Markup svg;
  private final RunResult schedule;
  private final List<ChartLine> traces;
  private final double lengthS;
  private final int lowestPower;
  private final int highestPower;

  Chart(Markup svg, RunResult schedule, List<ChartLine> traces) {
    this.svg = svg;
    this.schedule = schedule;
    this.traces = traces;
    lengthS = schedule.phaseEndsS().getLast();
    DoubleSummaryStatistics powers =
        traces.stream()
            .flatMap(trace -> trace.waitMsBySecond().values().stream())
            .flatMapToDouble(spread -> DoubleStream.of(spread.least(), spread.most()))
            .map(Chart::power)
            .summaryStatistics();
    lowestPower = (int) Math.floor(powers.getMin());
    highestPower = (int) Math.floor(powers.getMax()) + 1;
  }

  void draw(String title) {
    svg.add("<svg viewBox=\"0 0 1000 280\" role=\"img\" aria-label=\"{}\">", title);
    phases();
    for (int i = 0; i < schedule.faults().size(); i++) {
      fault(i, schedule.faults().get(i).fault());
    }
    axes();
    traces.forEach(this::band);
    traces.reversed().forEach(this::line);
    svg.add("</svg>");
  }

  private void phases() {
    List<Double> ends = schedule.phaseEndsS();
    shade("warm-up", 0, ends.getFirst());
    for (int phase = 0; phase < ends.size(); phase++) {
      double start = x(phase == 0 ? 0 : ends.get(phase - 1));
      svg.add("<path class=\"phase\" d=\"M{} {}V{}\"/>", start, TOP - 16, BOTTOM);
      label("start", start + 6, TOP - 7, phase == 0 ? "warm-up" : "phase " + phase);
    }
  }

  /** Labels take turns among three heights, so that those of close faults do not collide. */
  private void fault(int index, ScheduledFault fault) {
    shade("fault", fault.atS(), fault.forS() == 0 ? lengthS : fault.atS() + fault.forS());
    svg.add("<path class=\"strike\" d=\"M{} {}V{}\"/>", x(fault.atS()), TOP, BOTTOM);
    String kind = fault.kind().name().toLowerCase(Locale.ROOT);
    label("end struck", x(fault.atS()) - 6, TOP + 15 + index % 3 * 14, kind);
  }

  private void axes() {
    for (int power = lowestPower; power <= highestPower; power++) {
      double ms = Math.pow(10, power);
      svg.add("<path class=\"grid\" d=\"M{} {}H{}\"/>", LEFT, y(ms), RIGHT);
      label(
          "end",
          LEFT - 8,
          y(ms) + 4,
          ms < 1000 ? Spread.show(ms) + " ms" : Spread.show(ms / 1000) + " s");
    }
    int step =
        IntStream.of(1, 2, 5, 10, 20, 30, 60)
            .filter(seconds -> lengthS / seconds <= MOST_TICKS)
            .findFirst()
            .orElse(60 * (int) Math.ceil(lengthS / 60 / MOST_TICKS));
    for (int second = 0; second <= lengthS; second += step) {
      label("middle", x(second), BOTTOM + 18, second + " s");
    }
  }

  private void band(ChartLine trace) {
    SortedMap<Integer, Spread> waits = trace.waitMsBySecond();
    String outline = points(waits, Spread::most) + " " + points(waits.reversed(), Spread::least);
    svg.add("<polygon class=\"{}\" points=\"{}\"/>", trace.colour(), outline);
  }

  private void line(ChartLine trace) {
    String medians = points(trace.waitMsBySecond(), Spread::median);
    svg.add("<polyline class=\"{}\" points=\"{}\"/>", trace.colour(), medians);
  }

  private String points(Map<Integer, Spread> waits, ToDoubleFunction<Spread> height) {
    return waits.entrySet().stream()
        .map(
            wait ->
                String.format(
                    Locale.ROOT,
                    "%.1f,%.1f",
                    x(wait.getKey() + 0.5),
                    y(height.applyAsDouble(wait.getValue()))))
        .collect(Collectors.joining(" "));
  }

  private void shade(String style, double fromS, double toS) {
    svg.add(
        "<path class=\"{}\" d=\"M{} {}H{}V{}H{}Z\"/>",
        style,
        x(fromS),
        TOP,
        x(toS),
        BOTTOM,
        x(fromS));
  }

  private void label(String style, double x, double y, String words) {
    svg.add("<text class=\"{}\" x=\"{}\" y=\"{}\">{}</text>", style, x, y, words);
  }

  private double x(double seconds) {
    return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / lengthS);
  }

  private double y(double ms) {
    return BOTTOM - (BOTTOM - TOP) * (power(ms) - lowestPower) / (highestPower - lowestPower);
  }

  private static double power(double ms) {
    return Math.log10(Math.max(SHORTEST_MS, ms));
  }
}
