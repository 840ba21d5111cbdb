package dev.keel.lab.benchmark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KafkaSmokeIT {
  private static final Path HOME = Path.of(System.getProperty("keel.home"));

  @Test
  void smokeIsCorrectOnKafka() {
    String lab = HOME.resolve("bin/keel-lab").toString();
    String smoke = HOME.resolve("workloads/smoke.json").toString();
    try (Sandbox sandbox = new Sandbox()) {
      JsonNode result =
          sandbox
              .start(Map.of(), List.of(lab, "bench", smoke, "--system", "kafka", "--json"))
              .finish()
              .json();

      assertThat(result.required("correct").asBoolean()).isTrue();
      assertThat(result.at("/scores/deliveries").asLong())
          .isGreaterThan(30_000)
          .isEqualTo(result.at("/scores/pairs").asLong());
    }
  }
}
