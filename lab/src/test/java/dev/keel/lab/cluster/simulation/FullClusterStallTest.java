package dev.keel.lab.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** Any change may give this seed another run. If it then passes, the bug is not thereby fixed. */
class FullClusterStallTest {
  @Test
  @ExpectedToFail(bug = 183, with = "The broker that has the records does not answer")
  void recordsCanBeReadOnceEveryDiskHasBeenFull() {
    assertThat(new Simulation(3_000_400, Simulation.FEWEST_BROKERS, line -> {}).run().breaches())
        .isEmpty();
  }
}
