package dev.keel.lab.cli;

import dev.keel.lab.benchmark.report.HtmlReport;
import dev.keel.lab.benchmark.result.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --html} flag, of every command that has results to show. */
final class HtmlOption {
  @Option(
      names = "--html",
      paramLabel = "PAGE",
      description = "Also write a page with charts, which needs no other file.")
  @Nullable Path page;

  void write(List<RunResult> runs) throws IOException {
    if (page != null) {
      Files.createDirectories(page.toAbsolutePath().getParent());
      Files.writeString(page, HtmlReport.render(runs));
    }
  }
}
