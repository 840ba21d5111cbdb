package dev.keel.lab.bench.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.workload.Cast;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TuningTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 1", "20, 8, 1", "2500, 8, 3", "4800, 2, 2", "300000, 6, 6", "300001, 6, 12"})
  void partitionsFollowThePublishedFormula(double rate, int largestGroup, int partitions) {
    var topic = new Cast.Topic("arrivals", List.of(), List.of(), rate, largestGroup);

    assertThat(Tuning.partitions(topic)).isEqualTo(partitions);
  }
}
