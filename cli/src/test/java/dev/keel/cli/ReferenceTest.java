package dev.keel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.metrics.MetricsEndpoint;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** Keeps docs/reference.md true. */
class ReferenceTest {
  private static final Path REFERENCE = Path.of("..", "docs", "reference.md");
  private static final Set<String> COMMON_FLAGS =
      Set.of("--help", "--server", "--tls-ca", "--token-file", "--json");

  @ParameterizedTest
  @CsvSource({"A broker,broker", "A cluster,cluster init", "A topic,topic create"})
  void everyFlagHasARowWithItsDefault(String heading, String commandName) throws IOException {
    CommandLine command = new CommandLine(Keel.class);
    for (String word : commandName.split(" ", -1)) {
      command = requireNonNull(command.getSubcommands().get(word));
    }
    Map<String, String> rows = rowsUnder(heading);
    List<OptionSpec> flags =
        command.getCommandSpec().options().stream()
            .filter(
                flag ->
                    !COMMON_FLAGS.contains(flag.longestName())
                        || rows.containsKey(flag.longestName()))
            .toList();

    assertThat(rows.keySet())
        .as("the flags in %s", REFERENCE)
        .containsExactlyInAnyOrderElementsOf(flags.stream().map(OptionSpec::longestName).toList());
    assertThat(flags)
        .filteredOn(flag -> flag.defaultValue() != null)
        .allSatisfy(flag -> assertThat(rows.get(flag.longestName())).contains(flag.defaultValue()));
  }

  @Test
  void everyMetricHasARowWithItsHelp() throws IOException {
    Map<String, String> rows = rowsUnder("Metrics");
    var metrics = new MetricsEndpoint().registry().scrape();

    assertThat(rows).hasSize(metrics.size());
    for (MetricSnapshot metric : metrics) {
      String name =
          metric.getMetadata().getName() + (metric instanceof CounterSnapshot ? "_total" : "");
      assertThat(rows.get(name))
          .as("the row of %s in %s", name, REFERENCE)
          .contains(metric.getMetadata().getHelp());
    }
  }

  /** The table rows of a section, by the name that each begins with. */
  private static Map<String, String> rowsUnder(String heading) throws IOException {
    return Files.readAllLines(REFERENCE).stream()
        .dropWhile(line -> !line.equals("## " + heading))
        .skip(1)
        .takeWhile(line -> !line.startsWith("## "))
        .filter(line -> line.startsWith("| `"))
        .collect(Collectors.toMap(line -> line.split("`", -1)[1], line -> line));
  }
}
