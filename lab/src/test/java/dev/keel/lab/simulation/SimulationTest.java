package dev.keel.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.history.HardCase;
import dev.keel.lab.simulation.faults.Chronicle;
import dev.keel.lab.simulation.faults.Fault;
import dev.keel.lab.simulation.faults.Moment;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** More seeds are run by {@code bin/keel-lab simulate}. */
class SimulationTest {
  private static final int SEEDS = 300;

  private static Report run(LongStream seeds) {
    return new Campaign(seeds, (one, total) -> {}).run(Runtime.getRuntime().availableProcessors());
  }

  @Test
  void promisesHoldThroughEveryFaultAtEveryMoment() {
    Report report = run(LongStream.range(0, SEEDS));

    assertThat(report.breaches()).isEmpty();
    assertThat(report.counts())
        .containsKeys(names("faults", Fault.values()))
        .containsKeys(names("remedies", MajorityLoss.Remedy.values()))
        .containsKeys(names("ambushes", Moment.values()))
        .containsKeys(
            names(
                "reached",
                HardCase.UNKNOWN_PRODUCE_STORED,
                HardCase.UNKNOWN_PRODUCE_DROPPED,
                HardCase.UNKNOWN_COMMIT,
                HardCase.STALE_TERM_REFUSED,
                HardCase.STALE_GENERATION_REFUSED,
                HardCase.LEFT_MEMBER_REFUSED,
                HardCase.FETCH_OVERTAKEN,
                HardCase.PERMIT_OVERTAKEN,
                HardCase.REDELIVERY,
                HardCase.READER_FROM_TIME,
                HardCase.READER_FROM_LATEST,
                HardCase.GROUP_FROM_TIME,
                HardCase.GROUP_FROM_LATEST,
                HardCase.READ_OF_RECREATED_TOPIC,
                HardCase.GROUP_ACROSS_RECREATED_TOPIC,
                HardCase.FETCH_IN_RECREATED_GROUP,
                HardCase.RESUME_ACROSS_RESHAPE));
  }

  @Test
  void aSeedAlwaysGivesTheSameTrace() {
    assertThat(run(LongStream.range(0, 10)).traceHash())
        .isEqualTo(run(LongStream.range(0, 10)).traceHash())
        .isNotEqualTo(run(LongStream.range(1, 11)).traceHash());
  }

  private static String[] names(String kind, Enum<?>... values) {
    return Arrays.stream(values).map(value -> Chronicle.nameOf(kind, value)).toArray(String[]::new);
  }
}
