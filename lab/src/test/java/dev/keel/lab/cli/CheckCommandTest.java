package dev.keel.lab.cli;

import static dev.keel.protocol.Invariant.check;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CheckCommandTest {
  private static final String PRODUCE =
      """
      {"op": "serving", "client": "t", "invoked": 0, "returned": 0, "brokers": ["a", "b", "c"]}
      {"op": "produce", "client": "feed", "invoked": 9000000000, "returned": 10000000000, \
      "record": ["arrivals", "ship-7", "docked"]}
      """;
  private static final String AUDIT =
      """
      {"op": "audit", "client": "t", "invoked": 11000000000, "returned": 11000000000, \
      "records": [["arrivals", "ship-7", "docked"]]}
      """;

  private final StringWriter out = new StringWriter();

  @TempDir Path directory;

  @Test
  void aCleanHistoryPasses() throws IOException {
    assertThat(check(PRODUCE + AUDIT, "--json")).isZero();
    assertThat(out.toString()).contains("\"violations\":0", "\"acknowledged_produce\":1");
  }

  @Test
  void aBreachIsNamedAndFails() throws IOException {
    assertThat(check(PRODUCE, "--json")).isOne();
    assertThat(out.toString()).contains("\"violations\":1", "no_loss", "ship-7");
  }

  @Test
  void deadlinesCanBeChosen() throws IOException {
    assertThat(check(PRODUCE + AUDIT, "--failover-ms=900")).isOne();
    assertThat(out.toString()).contains("progress: ", "break a promise");
  }

  private int check(String history, String flag) throws IOException {
    Path file = Files.writeString(directory.resolve("history.jsonl"), history);
    return new CommandLine(new CheckCommand())
        .setOut(new PrintWriter(out))
        .execute(file.toString(), flag);
  }
}
