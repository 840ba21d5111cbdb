package dev.keel.lab.cluster.chaos;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The command as a user runs it. The slack is so wide that nothing is asserted about speed. */
class ChaosIT {
  private final Sandbox sandbox = new Sandbox();
  private final Path data = sandbox.directory().resolve("data");

  @AfterEach
  void cleanUp() {
    sandbox.close();
  }

  @Test
  void everyPromiseOutlivesOneFaultOfSeveralKinds() {
    TestProcess run =
        chaos("KILL,KILL_ALL,POWER_CUT,PAUSE,ISOLATE,WIPE").awaitOutput("The faults are over");

    JsonNode report = run.finish().json();

    assertThat(report.get("violations").asInt()).isZero();
    assertThat(report.get("starts_without_proof").asInt()).isPositive();
    assertThat(
            List.of(
                "acknowledged_produce",
                "refused_produce",
                "unknown_produce_dropped",
                "resent_produce",
                "unknown_commit",
                "borrowed_cursor",
                "stale_term_refused",
                "stale_generation_refused",
                "new_coordinator",
                "handover",
                "reader_from_time",
                "fetch_in_recreated_group",
                "resume_across_reshape",
                "committed_cursor_seen"))
        .allSatisfy(
            name -> assertThat(report.at("/reached/" + name).asLong()).as(name).isPositive());
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void aBrokerThatExitsByItselfIsABreachWhoseEvidenceIsKept() {
    TestProcess run = chaos("STUTTER").awaitOutput("STUTTER [");
    run.handle()
        .children()
        .filter(child -> child.info().commandLine().orElse("").contains("--id broker-0"))
        .forEach(ProcessHandle::destroyForcibly);

    CommandResult ran = run.finish();

    assertThat(ran.status()).isEqualTo(1);
    assertThat(ran.stdout()).contains("\"violations\":1", "Server 0 exited by itself");
    Path kept = data.resolve(requireNonNull(data.toFile().list())[0]);
    assertThat(ran.stderr()).contains("kept in " + kept);
    assertThat(kept.toFile().list())
        .contains("history.jsonl", "chaos.log", "server-0.log", "server-0");
  }

  @Test
  void anInterruptedRunLeavesNothingBehind() {
    TestProcess run = chaos("PAUSE").awaitOutput("PAUSE [");
    List<ProcessHandle> brokers = run.handle().children().toList();

    run.stop("TERM");

    assertThat(brokers).hasSizeGreaterThanOrEqualTo(3).noneMatch(ProcessHandle::isAlive);
    assertThat(data).isEmptyDirectory();
  }

  private TestProcess chaos(String faults) {
    String arguments = "chaos --json --seconds 1 --brokers 3 --slack 20 --faults " + faults;
    List<String> command = new ArrayList<>(List.of("" + Sandbox.KEEL.resolveSibling("keel-lab")));
    command.addAll(List.of(arguments.split(" ")));
    command.addAll(List.of("--dir", "" + data));
    return sandbox.start(Map.of(), command);
  }
}
