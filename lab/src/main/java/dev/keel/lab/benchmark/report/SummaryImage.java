package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;

/** One image, for a document to show: each workload's 99th percentile wait, second by second. */
public final class SummaryImage {
  private static final int PANEL_HEIGHT = 330;
  private static final int LEGEND_RIGHT = 1000;
  private static final int LEGEND_WIDTH = 100;

  private SummaryImage() {}

  public static String render(List<RunResult> runs) {
    ReportStyle style = ReportStyle.of(runs);
    List<Comparison> comparisons = Comparison.of(runs);
    Markup svg = new Markup();
    svg.add(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" class=\"picture\" viewBox=\"0 0 1000 {}\"><style>{}</style>",
        PANEL_HEIGHT * comparisons.size(),
        ReportStyle.sheet());
    for (int i = 0; i < comparisons.size(); i++) {
      svg.add("<g transform=\"translate(0 {})\">", i * PANEL_HEIGHT);
      panel(svg, comparisons.get(i), style.traces(comparisons.get(i), Scores.Second::p99Ms));
      svg.add("</g>");
    }
    svg.add("</svg>");
    return svg.toString();
  }

  private static void panel(Markup svg, Comparison comparison, List<ChartLine> traces) {
    String title = comparison.title() + ": the 99th percentile wait in each second";
    svg.add("<text class=\"title\" x=\"16\" y=\"28\">{}</text>", title);
    for (int i = 0; i < traces.size(); i++) {
      svg.add(
          "<text class=\"legend {}\" x=\"{}\" y=\"28\">{}</text>",
          traces.get(i).colour(),
          LEGEND_RIGHT - LEGEND_WIDTH * (traces.size() - i),
          traces.get(i).system());
    }
    if (!traces.isEmpty()) {
      svg.add("<svg y=\"40\" width=\"1000\" height=\"280\">");
      new Chart(svg, comparison.example(), traces).draw(title);
      svg.add("</svg>");
    }
  }
}
