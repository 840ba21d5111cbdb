package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator follows the procedures of docs/operations.md for disks that are gone. */
class LostDisksIT {
  @AutoClose
  private final DevClusterFixture cluster =
      DevClusterFixture.start(3, Map.of("KEEL_LOST_AFTER", "10s"));

  private final Operator operator = new Operator(cluster);

  @Test
  void aLostDisk() {
    operator.run("topic create arrivals");
    operator.publish("arrivals", "a1");

    operator.destroy(0);
    cluster.restart(0);
    operator.awaitHealth();

    cluster.kill(1);
    operator.publish("arrivals", "a2");
    assertThat(operator.read("arrivals", 2)).containsExactly("a1", "a2");
  }

  @Test
  void aLostRoot() {
    operator.destroy(0, 1);
    cluster.restart(0);
    cluster.restart(1);
    operator.awaitOutput("cluster status", "keel cluster recover root");

    CommandResult plan = operator.awaitOutput("cluster recover root", "Disks given up");
    assertThat(plan.status()).isNotZero();
    assertThat(plan.stderr()).contains("--accept-loss");
    assertThat(operator.run("cluster recover root --accept-loss --json").json().get("replaced"))
        .hasSize(2);

    operator.run("cluster upgrade");
    assertThat(cluster.keel("cluster", "recover", "root", "--accept-loss").stderr())
        .contains("has a leader");
  }
}
