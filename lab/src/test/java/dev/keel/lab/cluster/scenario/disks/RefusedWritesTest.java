package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** For a moment no write finds space, whatever is freed, as on a copy-on-write file system. */
class RefusedWritesTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void theJournalIsNotHeldUpByAnFsyncForEachFewBytesOfTheReserve() {
    cluster.createTopic("arrivals");
    for (int i = 0; i < 100; i++) {
      cluster.publish("arrivals", "a" + Incompressible.text(3_000 + i));
    }
    cluster.runFor(Duration.ofSeconds(5));
    Drive drive = cluster.othersThan(cluster.writerOf("arrivals")).getFirst().machine().drive();

    drive.slowFlushesBy(Duration.ofMillis(200));
    drive.refuseWrites(1);
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofMillis(500));
    drive.refuseWrites(0);
    drive.slowFlushesBy(Duration.ZERO);
    cluster.publish("arrivals", "a2");
    cluster.createTopic("departures");
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.awaitStatus(ClusterStatus::isServing).underReplicated()).isZero();
  }
}
