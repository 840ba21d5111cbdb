package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.cluster.process.fixture.CommandResult;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator follows the procedures of docs/runbooks.md for disks that are gone. */
class LostDisksIT {
  private static final List<Integer> ALL = List.of(0, 1, 2);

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
  void aLostZone() {
    for (int broker = 0; broker < 3; broker++) {
      cluster.terminate(broker);
      cluster.restartWith(broker, "--zone", "zone-" + broker);
      operator.awaitHealth();
    }
    operator.run("topic create arrivals");
    operator.publish("arrivals", "a1");

    operator.destroy(2);
    operator.awaitOutput("cluster status", "Brokers that are lost");
    operator.publish("arrivals", "a2");
    cluster.restartWith(2, "--zone", "zone-3");
    operator.awaitHealth();

    cluster.kill(0);
    operator.publish("arrivals", "a3");
    assertThat(operator.read("arrivals", 3)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void restoringAllBrokers(@TempDir Path backups) {
    operator.run("topic create arrivals");
    operator.publish("arrivals", "a1");
    ALL.forEach(cluster::terminate);
    ALL.forEach(broker -> Folders.copy(operator.directoryOf(broker), backups.resolve("" + broker)));
    ALL.forEach(cluster::restart);
    operator.awaitHealth();
    operator.publish("arrivals", "a2");

    operator.destroy(0, 1, 2);
    ALL.forEach(broker -> Folders.copy(backups.resolve("" + broker), operator.directoryOf(broker)));
    ALL.forEach(cluster::restart);
    operator.awaitHealth();

    operator.publish("arrivals", "a3");
    assertThat(operator.read("arrivals", 2)).containsExactly("a1", "a3");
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

  @Test
  void lostVnodes() {
    operator.run("topic create arrivals");
    operator.run("topic create tides --retention 7d");
    operator.publish("arrivals", "a1");
    operator.publish("arrivals", "a2");
    assertThat(operator.run("consume arrivals --group billing --max 1").lines())
        .containsExactly("a\ta1");
    operator.awaitHealth();
    assertThat(operator.attempt("cluster recover 1 --accept-loss").stderr())
        .contains("nothing to recover");

    operator.destroy(0, 1);
    cluster.restart(0);
    cluster.restart(1);
    operator.awaitOutput("cluster recover root", "Disks given up");
    operator.run("cluster recover root --accept-loss");
    operator.awaitOutput("cluster status", "keel cluster recover vnodes");
    CommandResult plan =
        operator.awaitOutput(
            "cluster recover vnodes", "The last replica of vnode 64 is on broker broker-2");
    assertThat(plan.status()).isNotZero();
    assertThat(plan.stderr()).contains("--accept-loss");
    assertThat(operator.run("cluster recover vnodes --accept-loss").stdout())
        .contains("Recovered 64 vnodes.");
    operator.awaitOutput("cluster status", "keel topic resume-retention");
    assertThat(operator.run("topic describe tides").stdout()).contains("Retention is paused");
    operator.awaitOutput("topic resume-retention", "tides");
    operator.awaitOutput("topic resume-retention --all", "Resumed the retention of 1 topic.");

    operator.awaitHealth();
    operator.publish("arrivals", "a3");
    CommandResult told = operator.attempt("consume arrivals --max 3");
    assertThat(told.stdout().lines()).containsExactly("a\ta1", "a\ta2");
    assertThat(told.stderr()).contains("may be missing", "--skip-expired");
    assertThat(operator.run("consume arrivals --max 3 --skip-expired").lines())
        .containsExactly("a\ta1", "a\ta2", "a\ta3");
    CommandResult member = operator.attempt("consume arrivals --group billing --max 2");
    assertThat(member.stdout().lines()).containsExactly("a\ta2");
    assertThat(member.stderr()).contains("may be missing", "keel group skip billing");
    assertThat(operator.run("group skip billing").stdout()).contains("arrivals");
    assertThat(operator.run("consume arrivals --group billing --max 1").lines())
        .containsExactly("a\ta3");
  }
}
