package dev.keel.lab.cli;

import dev.keel.lab.benchmark.report.MarkdownReport;
import dev.keel.lab.benchmark.report.SummaryImage;
import dev.keel.lab.benchmark.result.ResultJson;
import dev.keel.lab.benchmark.result.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "report",
    description = "Set the results of runs side by side, as Markdown.",
    footer = "%nExample:%n  keel-lab report results/*.json --html report.html")
final class ReportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "What 'bench --json' printed, one run on each line.")
  List<Path> files = new ArrayList<>();

  @Mixin HtmlOption html = new HtmlOption();

  @Option(
      names = "--svg",
      paramLabel = "IMAGE",
      description = "Also draw the 99th percentile waits, in one image.")
  @Nullable Path image;

  @Override
  public Integer call() throws IOException {
    List<RunResult> runs = new ArrayList<>();
    for (Path file : files) {
      runs.addAll(read(file));
    }
    html.write(runs);
    if (image != null) {
      Files.writeString(image, SummaryImage.render(runs));
    }
    System.out.print(MarkdownReport.render(runs));
    return 0;
  }

  /** A run that crashed leaves an empty file, which must not pass for a run that was never made. */
  private static List<RunResult> read(Path file) throws IOException {
    String text = Files.isRegularFile(file) ? Files.readString(file) : "";
    if (text.isBlank()) {
      throw new IllegalArgumentException("There is no result in " + file + ".");
    }
    try {
      return text.lines().filter(line -> !line.isBlank()).map(ResultJson::parse).toList();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }
}
