package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.cluster.simulation.faults.DrainEnd;
import dev.keel.lab.cluster.simulation.faults.FaultCase;
import dev.keel.lab.cluster.simulation.faults.FaultTrigger;
import dev.keel.lab.cluster.simulation.faults.RandomAccessTokens;
import dev.keel.lab.cluster.simulation.faults.RandomTopicChanges;
import dev.keel.lab.cluster.simulation.faults.RandomVnodeSplits;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.simulation.faults.SimFaults;
import dev.keel.lab.cluster.traffic.HandlerCase;
import dev.keel.lab.fault.FaultKind;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** More seeds are run by {@code bin/keel-lab simulate}. */
class SimulationTest {
  private static final int SEEDS = 334;

  private static SimulationReport run(LongStream seeds) {
    return new SeedRunner(seeds, Simulation.FEWEST_BROKERS, (one, total) -> {})
        .run(Runtime.getRuntime().availableProcessors());
  }

  @Test
  void promisesHoldThroughEveryFaultAtEveryMoment() {
    SimulationReport report = run(LongStream.range(0, SEEDS));

    assertThat(report.breaches()).isEmpty();
    assertThat(report.counts())
        .containsKeys(names("faults", SimFaults.KINDS.toArray(FaultKind[]::new)))
        .containsKeys(names("fault_cases", FaultCase.values()))
        .containsKeys(names("topic_changes", RandomTopicChanges.Told.values()))
        .containsKeys(names("majority_losses", MajorityLoss.Victim.values()))
        .containsKeys(names("recoveries", RaftRecovery.Recovered.VNODE))
        .containsKeys(names("drains", DrainEnd.values()))
        .containsKeys(names("remedies", MajorityLoss.Remedy.values()))
        .containsKeys(names("zone_losses", ZoneLoss.During.values()))
        .containsKeys(names("vnode_splits", RandomVnodeSplits.Moved.values()))
        .containsKeys(names("access_tokens", RandomAccessTokens.Fate.values()))
        .containsKeys(names("snapshot", SnapshotCase.values()))
        .containsKeys(names("handlers", HandlerCase.values()))
        .containsKeys(names("surplus", SurplusCase.values()))
        .containsKeys(names("ambushes", FaultTrigger.values()))
        .containsKeys(
            names(
                "reached",
                CoverageCase.UNKNOWN_PRODUCE_STORED,
                CoverageCase.UNKNOWN_PRODUCE_DROPPED,
                CoverageCase.RESENT_PRODUCE,
                CoverageCase.UNKNOWN_COMMIT,
                CoverageCase.STALE_TERM_REFUSED,
                CoverageCase.STALE_GENERATION_REFUSED,
                CoverageCase.LEFT_MEMBER_REFUSED,
                CoverageCase.FETCH_OVERTAKEN,
                CoverageCase.PERMIT_OVERTAKEN,
                CoverageCase.REDELIVERY,
                CoverageCase.READER_FROM_TIME,
                CoverageCase.READER_FROM_LATEST,
                CoverageCase.GROUP_FROM_TIME,
                CoverageCase.GROUP_FROM_LATEST,
                CoverageCase.READ_OF_RECREATED_TOPIC,
                CoverageCase.GROUP_ACROSS_RECREATED_TOPIC,
                CoverageCase.FETCH_IN_RECREATED_GROUP,
                CoverageCase.RESUME_ACROSS_RESHAPE));
  }

  @Test
  void aSeedAlwaysGivesTheSameTrace() {
    assertThat(run(LongStream.range(0, 10)).traceHash())
        .isEqualTo(run(LongStream.range(0, 10)).traceHash())
        .isNotEqualTo(run(LongStream.range(1, 11)).traceHash());
  }

  private static String[] names(String kind, Enum<?>... values) {
    return Arrays.stream(values).map(value -> RunLog.nameOf(kind, value)).toArray(String[]::new);
  }
}
