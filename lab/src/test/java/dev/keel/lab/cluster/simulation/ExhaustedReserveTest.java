package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Any change may give this seed another run. If it then passes, the bug is not thereby fixed. */
class ExhaustedReserveTest {
  @Test
  @ExpectedToFail(bug = 239, with = "A full cluster deletes no topic")
  void aTopicCanBeDeletedOnceEveryDiskIsFull() {
    assertThat(new Simulation(6_000_150, Simulation.FEWEST_BROKERS, line -> {}).run().breaches())
        .isEmpty();
  }
}
