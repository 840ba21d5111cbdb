package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk is restored, and lacks a boot that a client has seen. */
class LoneRestoreMembersTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SimClient host = cluster.newClient();
  private final GroupConsumer member;

  LoneRestoreMembersTest() {
    cluster.createTopic("arrivals");
    member = cluster.await(host.keel().join("billing", List.of("arrivals"), Start.EARLIEST));
  }

  @Test
  void aMemberKeepsItsPlaceThoughNoPeerHeardOfThatBoot() {
    SimBroker restored = cluster.coordinatorOf("billing");
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    Drive.Copy snapshot = restored.machine().drive().copy();
    restored.start();
    cluster.runFor(Duration.ofSeconds(4));

    restored.machine().drive().restore(snapshot);
    cluster.brokers().forEach(SimBroker::start);

    assertTheMemberGoesOn();
  }

  @Test
  void aMemberKeepsItsPlaceThoughItReachesThatBrokerOnlySeveralBootsLater() {
    SimBroker restored = cluster.coordinatorOf("billing");
    Drive.Copy snapshot = restored.machine().drive().copy();
    restored.restart();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.coordinatorOf("billing")).isEqualTo(restored);

    host.machine().pause();
    restored.machine().drive().restore(snapshot);
    for (int boot = 0; boot < 4; boot++) {
      cluster.brokers().forEach(SimBroker::restart);
      cluster.runFor(Duration.ofSeconds(1));
    }
    host.machine().resume();
    cluster.runFor(Duration.ofSeconds(20));

    assertTheMemberGoesOn();
  }

  /** The peers' periodic saves have a phase of their own. */
  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 200, 400, 600})
  void aMemberKeepsItsPlaceThoughAPowerCutEndedThatBootWithinHalfASecond(int phaseMillis) {
    cluster.runFor(Duration.ofMillis(phaseMillis));

    restoreAfterABootThatEndsInAPowerCut();

    assertTheMemberGoesOn();
  }

  @Test
  @ExpectedToFail(bug = 375, with = "whether it joined again")
  void aMemberKeepsItsPlaceThoughTheOnlyPeerThatKnowsThatBootIsDown() {
    SimBroker restored = cluster.coordinatorOf("billing");
    SimBroker witness = cluster.othersThan(restored).getFirst();
    SimBroker bystander = cluster.othersThan(restored).getLast();
    bystander.machine().kill();
    Drive.Copy snapshot = restored.machine().drive().copy();
    restored.restart();
    cluster.await(member.poll(1, Duration.ofSeconds(6)));

    witness.machine().kill();
    restored.machine().drive().restore(snapshot);
    restored.start();
    bystander.start();
    cluster.runFor(Duration.ofSeconds(6));
    witness.start();

    assertTheMemberGoesOn();
  }

  private void restoreAfterABootThatEndsInAPowerCut() {
    SimBroker restored = cluster.coordinatorOf("billing");
    Drive.Copy snapshot = restored.machine().drive().copy();
    restored.restart();
    var unused = member.poll(1, Duration.ofMillis(300));
    cluster.runFor(Duration.ofMillis(400));

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().forEach(broker -> broker.machine().drive().refuseWrites(0));
    restored.machine().drive().restore(snapshot);
    cluster.brokers().forEach(SimBroker::start);
  }

  private void assertTheMemberGoesOn() {
    cluster.publish("arrivals", "a1");
    cluster.runFor(Duration.ofSeconds(3));

    Delivery delivery = cluster.await(member.poll(1, Duration.ofSeconds(5)));
    assertThat(delivery.restarted()).as("whether it joined again").isFalse();
    assertThat(SimCluster.valuesOf(delivery.records())).containsExactly("a1");
  }
}
