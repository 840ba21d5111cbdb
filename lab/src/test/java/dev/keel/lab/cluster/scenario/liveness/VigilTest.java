package dev.keel.lab.cluster.scenario.liveness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Host;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that only watches a broker is sent signs of life, and need not ask for each. */
class VigilTest {
  private final SimCluster cluster = new SimCluster(1);
  private final DiskId disk =
      cluster.await(cluster.admin().view()).map().roster().getFirst().disk();
  private final SimBroker broker = cluster.withDisk(disk);
  private final Machine machine = cluster.world().addMachine("watcher");
  private final Host host = machine.start();
  private final List<DiskId> lost = new ArrayList<>();
  private final ConnectionPool connections =
      new ConnectionPool(
          host.newLoop("client"),
          host.network(),
          Plane.DATA,
          null,
          unused -> Optional.of(broker.address()));

  @BeforeEach
  void watch() {
    connections.listen(
        new ConnectionPool.Listener() {
          @Override
          public void down(DiskId peer) {
            lost.add(peer);
          }
        });
    connections.watch(disk);
    cluster.runFor(ofSeconds(2));
  }

  @Test
  void itSendsNextToNothing() {
    long before = machine.framesSent();

    cluster.runFor(ofSeconds(30));

    assertThat(machine.framesSent() - before).isLessThanOrEqualTo(3);
    assertThat(lost).isEmpty();
  }

  @Test
  void itStillNoticesAPauseWithinASecond() {
    broker.machine().pause();

    cluster.runFor(ofMillis(910));

    assertThat(lost).containsExactly(disk);
  }

  @Test
  void signsDoNotHideABrokerThatCannotHear() {
    cluster.world().cut(machine, broker.machine());
    connections.tell(disk, new Notice.Cancel(1));

    cluster.runFor(ofMillis(910));

    assertThat(lost).containsExactly(disk);
  }
}
