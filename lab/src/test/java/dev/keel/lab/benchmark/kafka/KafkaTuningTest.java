package dev.keel.lab.benchmark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.workload.Population;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaTuningTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 1", "20, 8, 1", "2500, 8, 3", "4800, 2, 2", "300000, 6, 6", "300001, 6, 12"})
  void partitionsFollowThePublishedFormula(double rate, int largestGroup, int partitions) {
    var topic = new Population.Topic("arrivals", List.of(), List.of(), rate, largestGroup);

    assertThat(KafkaTuning.partitions(topic)).isEqualTo(partitions);
  }
}
