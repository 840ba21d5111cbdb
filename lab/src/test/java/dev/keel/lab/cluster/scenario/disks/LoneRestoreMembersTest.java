package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One disk is restored, and lacks a boot that a client has seen and no peer has. */
class LoneRestoreMembersTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aMemberDoesNotTakeThatForARestoreOfTheCluster() {
    cluster.createTopic("arrivals");
    GroupConsumer member =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    SimBroker restored = cluster.coordinatorOf("billing");
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    Drive.Copy snapshot = restored.machine().drive().copy();
    restored.start();
    cluster.runFor(Duration.ofSeconds(4));

    restored.machine().drive().restore(snapshot);
    cluster.brokers().forEach(SimBroker::start);
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(3));

    Delivery delivery = cluster.await(member.poll(1, Duration.ofSeconds(5)));
    assertThat(restored.timesQuarantined()).isZero();
    assertThat(delivery.restarted()).isFalse();
    assertThat(SimCluster.valuesOf(delivery.records())).containsExactly("a1");
  }
}
