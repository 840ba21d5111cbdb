package dev.keel.lab.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.benchmark.analysis.Scores;
import dev.keel.lab.benchmark.result.ResultJson;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import dev.keel.lab.checker.rules.ViolationKind;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The load generator as a user runs it. The only times that it asserts are lower bounds. */
class BenchIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home"));
  private static final String SMALL =
      """
      {"topics": 4, "feeds": 4, "groups": 6, "members": 2, "per_client": 3, "commit_ms": 200,
       "phases": [{"seconds": 2, "rate": 200}, {"seconds": 6, "rate": 200}] %s}""";

  private final Sandbox sandbox = new Sandbox();

  @AfterEach
  void cleanUp() {
    sandbox.close();
  }

  @Test
  void smokeIsCorrectOnKeelAndLeavesNothingBehind() throws IOException {
    Path data = Files.createDirectory(sandbox.directory().resolve("data"));

    JsonNode result =
        correct(
            lab(
                "bench",
                HOME.resolve("workloads/smoke.json").toString(),
                "--json",
                "--dir",
                data.toString(),
                "--scratch",
                data.toString()));

    assertThat(result.at("/scores/deliveries").asLong())
        .isGreaterThan(30_000)
        .isEqualTo(result.at("/scores/pairs").asLong());
    assertThat(result.at("/splits/completed").asInt()).isEqualTo(5);
    assertThat(
            List.of("stall_max_ms", "steady_p99_ms", "events_per_core_s", "catch_up_s", "setup_s"))
        .allMatch(figure -> result.required(figure).isNumber());
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void stalledBrokersShowInTheStallAndEveryKindOfExitInItsHandover() throws IOException {
    String troubles =
        """
        , "churn_per_s": 0.5, "faults": [{"at_s": 4, "kind": "pause", "count": 2, "for_s": 3}]""";

    JsonNode result = correct(lab("bench", workload(troubles), "--json"));

    assertThat(result.required("stall_max_ms").asDouble()).isGreaterThan(2500);
    assertThat(result.required("worst_second_p99_ms").asDouble()).isGreaterThan(2000);
    assertThat(result.required("settle_s").asDouble()).isGreaterThanOrEqualTo(2);
    assertThat(result.required("extra_requests").asLong()).isPositive();
    assertThat(List.of("leave", "crash", "freeze"))
        .allMatch(exit -> result.at("/handover_max_ms/" + exit).isNumber());
  }

  @Test
  void generatorsThatDialInDriveBrokersThatAreRunningAlready() throws IOException {
    try (DevClusterFixture cluster = DevClusterFixture.start()) {
      String controller = sandbox.ports().address(0);
      TestProcess bench =
          lab(
              "bench",
              workload(""),
              "--json",
              "--server",
              cluster.servers(),
              "--listen",
              controller,
              "--generators",
              "2");
      List<TestProcess> generators =
          List.of(lab("generate", controller), lab("generate", controller));

      JsonNode result = correct(bench);

      assertThat(result.required("clock_error_ms").asDouble()).isPositive();
      assertThat(generators)
          .allSatisfy(generator -> assertThat(generator.finish().status()).isZero());
    }
  }

  @Test
  void recordsThatTheRunDidNotSendAreReported() throws IOException {
    try (DevClusterFixture cluster = DevClusterFixture.start()) {
      String topic =
          Population.of(WorkloadFile.parse(SMALL.formatted(""))).topics().getFirst().name();
      TestProcess bench =
          lab("bench", workload(""), "--json", "--server", cluster.servers())
              .awaitOutput("members to be assigned");
      assertThat(
              cluster
                  .launch("produce", topic)
                  .type("forged\trecord\n".getBytes(UTF_8))
                  .finish()
                  .status())
          .isZero();

      CommandResult ran = bench.finish();

      assertThat(ran.status()).isOne();
      assertThat(ResultJson.parse(ran.stdout()).scores().violations())
          .extracting(Scores.Violations::kind)
          .containsExactly(ViolationKind.INVENTED);
    }
  }

  @Test
  void anUnknownFieldIsRejectedByName() throws IOException {
    assertThat(lab("bench", workload(", \"partitions\": 3")).finish().sentence(2))
        .contains("'partitions'");
  }

  private String workload(String moreFields) throws IOException {
    return Files.writeString(sandbox.directory().resolve("small.json"), SMALL.formatted(moreFields))
        .toString();
  }

  private TestProcess lab(String... arguments) {
    return sandbox.start(
        Map.of(),
        Stream.concat(Stream.of(HOME.resolve("bin/keel-lab").toString()), Stream.of(arguments))
            .toList());
  }

  private static JsonNode correct(TestProcess bench) {
    CommandResult ran = bench.finish();
    assertThat(ran.status()).as("%s%s", ran.stdout(), ran.stderr()).isZero();
    JsonNode result = ran.json();
    assertThat(result.required("correct").asBoolean()).isTrue();
    assertThat(result.required("violations").asLong() + result.required("undelivered").asLong())
        .isZero();
    return result;
  }
}
