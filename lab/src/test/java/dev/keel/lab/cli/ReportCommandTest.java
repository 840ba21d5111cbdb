package dev.keel.lab.cli;

import static dev.keel.lab.benchmark.report.SampleResults.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.lab.benchmark.report.HtmlReport;
import dev.keel.lab.benchmark.result.ResultJson;
import dev.keel.lab.benchmark.result.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ReportCommandTest {
  private static void report(Object... arguments) throws IOException {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    CommandLine.populateCommand(new ReportCommand(), words).call();
  }

  @Test
  void everyLineOfEveryFileIsOnThePage(@TempDir Path directory) throws IOException {
    List<RunResult> runs = List.of(run("keel", 1, 5), run("keel", 2, 6), run("kafka", 1, 7));
    List<String> lines = runs.stream().map(ResultJson::print).toList();
    Path page = directory.resolve("site/report.html");

    report(
        Files.write(directory.resolve("keel.json"), lines.subList(0, 2)),
        Files.write(directory.resolve("kafka.json"), lines.subList(2, 3)),
        "--html",
        page);

    assertThat(page).hasContent(HtmlReport.render(runs));
  }

  @Test
  void aFileWithoutAResultIsRejectedByName(@TempDir Path directory) throws IOException {
    for (String text : List.of("", "{}", "Killed")) {
      Path file = Files.writeString(directory.resolve("crashed.json"), text);

      assertThatThrownBy(() -> report(file))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("crashed.json");
    }
  }
}
