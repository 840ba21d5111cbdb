package dev.keel.lab.benchmark.report;

import static java.util.stream.Collectors.joining;

import dev.keel.lab.benchmark.result.RunResult;
import java.util.List;
import java.util.stream.Stream;

/** The tables, with headings of the third level, to be set in a longer document. */
public final class MarkdownReport {
  private final StringBuilder text = new StringBuilder(ReportTables.KEY + "\n");

  private MarkdownReport() {}

  public static String render(List<RunResult> runs) {
    MarkdownReport report = new MarkdownReport();
    Comparison.of(runs).forEach(report::compare);
    Comparison.bySystem(runs).forEach(report::settings);
    return report.text.toString();
  }

  private void compare(Comparison comparison) {
    paragraph("### " + escape(comparison.title()));
    ReportTables.hardware(comparison).forEach(hardware -> paragraph(escape(hardware)));
    text.append('\n');
    List<RunSeries> systems = comparison.systems();
    line("", systems.stream().map(series -> escape(series.system())));
    line("---", systems.stream().map(series -> "--:"));
    for (ComparisonRow.Section section : ReportTables.compare(comparison)) {
      line("**" + section.heading() + "**", systems.stream().map(series -> ""));
      for (ComparisonRow row : section.rows()) {
        line(
            ("`" + row.name() + "` " + row.meaning()).strip(),
            row.cells().stream().map(MarkdownReport::show));
      }
    }
    if (!comparison.notes().isEmpty()) {
      paragraph(
          comparison.notes().stream().map(note -> "- " + escape(note)).collect(joining("\n")));
    }
  }

  private void settings(RunSeries series) {
    paragraph("### Settings of " + escape(series.system()));
    paragraph("| Setting | Value |\n| --- | --- |");
    ReportTables.settings(series)
        .forEach((name, value) -> line(escape(name), Stream.of(escape(value))));
  }

  private void paragraph(String words) {
    text.append('\n').append(words).append('\n');
  }

  private void line(String first, Stream<String> rest) {
    text.append(Stream.concat(Stream.of(first), rest).collect(joining(" | ", "| ", " |\n")));
  }

  private static String show(ComparisonRow.Cell cell) {
    String figure =
        cell.tone() == ComparisonRow.Tone.BEST ? "**" + cell.text() + "**" : cell.text();
    return cell.aside().isEmpty() ? figure : figure + " (" + cell.aside() + ")";
  }

  private static String escape(String words) {
    return words.replaceAll("[\\\\|*<`]", "\\\\$0").replace('\n', ' ');
  }
}
