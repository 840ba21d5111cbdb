package dev.keel.lab.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.file.HistoryFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = "Check a recorded history against Keel's promises.",
    showDefaultValues = true,
    footer = "%nExample:%n  keel-lab check history.jsonl --json")
final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();

  @Parameters(
      paramLabel = "HISTORY",
      showDefaultValue = Visibility.NEVER,
      description = "One operation on each line, as in docs/checking.md.")
  Path file = Path.of("");

  // For scripts; off, since people read text. It has no measured gain, and no journal entry.
  @Option(names = "--json", description = "Print the verdict as one JSON object.")
  boolean json;

  @Option(
      names = "--failover-ms",
      paramLabel = "N",
      description = "The deadline for produces, commits and deliveries, also from a broker's loss.")
  long failoverMillis = LivenessDeadlines.KEEL.failover().toMillis();

  @Option(
      names = "--settling-ms",
      paramLabel = "N",
      description = "The deadline for other calls, and from a broker's return.")
  long settlingMillis = LivenessDeadlines.KEEL.settling().toMillis();

  @Option(
      names = "--recovery-ms",
      paramLabel = "N",
      description = "The deadline after worse faults.")
  long recoveryMillis = LivenessDeadlines.KEEL.recovery().toMillis();

  @Option(
      names = "--minority-ms",
      paramLabel = "N",
      description = "How soon the smaller side of a partition must refuse everything.")
  long minorityMillis = LivenessDeadlines.KEEL.minority().toMillis();

  @Override
  public Integer call() throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("There is no file " + file + ".");
    }
    History history = HistoryFile.read(file);
    int operations = history.operations().size();
    if (operations == 0) {
      throw new IllegalArgumentException("There is no operation in " + file + ".");
    }
    Verdict verdict = history.check(deadlines());
    PrintWriter out = command.commandLine().getOut();
    out.println(json ? asJson(operations, verdict) : asText(operations, verdict));
    return verdict.violations().isEmpty() ? 0 : 1;
  }

  private LivenessDeadlines deadlines() {
    return new LivenessDeadlines(
        Duration.ofMillis(failoverMillis),
        Duration.ofMillis(settlingMillis),
        Duration.ofMillis(recoveryMillis),
        Duration.ofMillis(minorityMillis));
  }

  private static String asJson(int operations, Verdict verdict) {
    ObjectNode top = JsonNodeFactory.instance.objectNode();
    top.put("operations", operations).put("violations", verdict.violations().size());
    ArrayNode breaches = top.putArray("breaches");
    for (Verdict.Violation violation : verdict.violations()) {
      breaches
          .addObject()
          .put("promise", word(violation.promise()))
          .put("evidence", violation.evidence());
    }
    ObjectNode reached = top.putObject("reached");
    verdict.reached().forEach((coverageCase, count) -> reached.put(word(coverageCase), count));
    return top.toString();
  }

  private static String asText(int operations, Verdict verdict) {
    List<String> lines = new ArrayList<>();
    verdict
        .reached()
        .forEach(
            (coverageCase, count) -> lines.add("%10d  %s".formatted(count, word(coverageCase))));
    verdict
        .violations()
        .forEach(breach -> lines.add(word(breach.promise()) + ": " + breach.evidence()));
    String outcome = verdict.violations().isEmpty() ? "keep every promise" : "break a promise";
    lines.add("These %d operations %s.".formatted(operations, outcome));
    return String.join(System.lineSeparator(), lines);
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
