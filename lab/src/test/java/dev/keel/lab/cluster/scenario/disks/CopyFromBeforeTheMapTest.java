package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A disk goes back to its broker's first start, when it had an identity and no cluster yet. */
class CopyFromBeforeTheMapTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void itsReplicasAreRebuilt() {
    SimBroker newcomer = cluster.addBroker();
    Drive drive = newcomer.machine().drive();
    Drive.Copy backup = drive.copy();
    cluster.runFor(Duration.ofSeconds(20));

    drive.restore(backup);
    newcomer.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(newcomer.timesQuarantined()).isZero();
    cluster.awaitStatus(
        status -> status.view().map().serving().size() == 4 && status.underReplicated() == 0);
  }
}
