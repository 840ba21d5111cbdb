package dev.keel.lab.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.checker.file.HistoryFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SimulateCommandTest {
  private final ByteArrayOutputStream stderr = new ByteArrayOutputStream();

  private JsonNode simulate(String... arguments) throws IOException {
    var stdout = new ByteArrayOutputStream();
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    System.setOut(new PrintStream(stdout, true, UTF_8));
    System.setErr(new PrintStream(stderr, true, UTF_8));
    try {
      assertThat(CommandLine.populateCommand(new SimulateCommand(), arguments).call()).isZero();
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
    return new JsonMapper().readTree(stdout.toByteArray());
  }

  @Test
  void theObjectHasTheFieldsThatScriptsRelyOn() throws IOException {
    JsonNode result = simulate("--seed", "1", "--runs", "3", "--threads", "2", "--json");

    assertThat(result.required("runs").asInt()).isEqualTo(3);
    assertThat(result.required("violations").asInt()).isZero();
    assertThat(result.required("simulated_s").asInt()).isGreaterThan(30);
    assertThat(result.required("trace_hash").asText()).hasSize(16);
    assertThat(result.requiredAt("/reached/acknowledged_produce").asInt()).isPositive();
  }

  @Test
  void watchingARunDoesNotChangeIt(@TempDir Path directory) throws IOException {
    Path history = directory.resolve("history.jsonl");

    JsonNode watched =
        simulate("--seed", "1", "--json", "--frames", "--history", history.toString());

    assertThat(watched).isEqualTo(simulate("--seed", "1", "--json"));
    assertThat(stderr.toString(UTF_8)).contains("SeedPlan[", "answers Produce", "waiting until");
    assertThat(HistoryFile.read(history).check().reached())
        .containsKey(CoverageCase.ACKNOWLEDGED_PRODUCE);
  }
}
