package dev.keel.lab.benchmark.report;

import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** One page that loads nothing else: its charts and its style are inside it. */
public final class HtmlReport {

  private final Markup page = new Markup();
  private final ReportStyle style;

  private HtmlReport(ReportStyle style) {
    this.style = style;
  }

  public static String render(List<RunResult> runs) {
    List<RunSeries> everyRun = Comparison.bySystem(runs);
    List<Comparison> comparisons = Comparison.of(runs);
    HtmlReport report = new HtmlReport(ReportStyle.of(runs));
    report.header(comparisons);
    for (int i = 0; i < comparisons.size(); i++) {
      report.compare(i, comparisons.get(i));
    }
    report.page.add("<section id=\"settings\"><h2>Settings</h2>");
    everyRun.forEach(report::settings);
    report.page.add("</section></body></html>");
    return report.page.toString();
  }

  private void header(List<Comparison> comparisons) {
    page.add(
        """
        <!doctype html>
        <html lang="en"><head><meta charset="utf-8">
        <meta name="viewport" content="width=device-width, initial-scale=1">
        <title>Benchmark report</title><style>
        {}</style></head><body><header><h1>Benchmark report</h1><p>{}</p><nav>""",
        ReportStyle.sheet(),
        ReportTables.KEY);
    for (int i = 0; i < comparisons.size(); i++) {
      page.add("<a href=\"#workload-{}\">{}</a>", i, comparisons.get(i).title());
    }
    page.add("<a href=\"#settings\">Settings</a></nav></header>");
  }

  private void compare(int index, Comparison comparison) {
    page.add("<section id=\"workload-{}\"><h2>{}</h2>", index, comparison.title());
    ReportTables.hardware(comparison).forEach(hardware -> page.add("<p>{}</p>", hardware));
    chart(comparison, "The 99th percentile wait in each second", Scores.Second::p99Ms);
    chart(comparison, "The longest wait in each second", Scores.Second::maxMs);
    page.add("<div class=\"wide\"><table class=\"figures\">");
    ReportTables.compare(comparison).forEach(section -> section(section, comparison.systems()));
    page.add("</table></div><ul>");
    comparison.notes().forEach(note -> page.add("<li>{}</li>", note));
    page.add("</ul></section>");
  }

  private void chart(Comparison comparison, String title, Function<Scores.Second, Double> wait) {
    List<ChartLine> traces = style.traces(comparison, wait);
    if (!traces.isEmpty()) {
      page.add("<figure><figcaption><b>{}</b>", title);
      for (ChartLine trace : traces) {
        page.add("<span class=\"system {}\">{}</span>", trace.colour(), trace.system());
      }
      page.add("</figcaption>");
      new Chart(page, comparison.example(), traces).draw(title);
      page.add("</figure>");
    }
  }

  private void section(ComparisonRow.Section section, List<RunSeries> columns) {
    page.add("<tbody><tr class=\"heading\"><th>{}</th>", section.heading());
    for (RunSeries series : columns) {
      page.add(
          "<th><span class=\"system {}\">{}</span></th>", style.colour(series), series.system());
    }
    page.add("</tr>");
    for (ComparisonRow row : section.rows()) {
      page.add("<tr><th><code>{}</code> <small>{}</small></th>", row.name(), row.meaning());
      for (ComparisonRow.Cell cell : row.cells()) {
        String tone = cell.tone().name().toLowerCase(Locale.ROOT);
        page.add(
            "<td><span class=\"{}\">{}</span> <small>{}</small></td>",
            tone,
            cell.text(),
            cell.aside());
      }
      page.add("</tr>");
    }
    page.add("</tbody>");
  }

  private void settings(RunSeries series) {
    page.add(
        "<details><summary><span class=\"system {}\">{}</span></summary><table>",
        style.colour(series),
        series.system());
    ReportTables.settings(series)
        .forEach(
            (name, value) -> page.add("<tr><th><code>{}</code></th><td>{}</td></tr>", name, value));
    page.add("</table></details>");
  }
}
