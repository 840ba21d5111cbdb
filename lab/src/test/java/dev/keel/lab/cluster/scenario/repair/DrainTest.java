package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Admin;
import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Six brokers in three zones, of which the first three are drained. */
class DrainTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster =
      new SimCluster(new World(1), 6, 6, 3, 6, StorageSettings.SMALL);
  private final Admin admin = cluster.client().admin();
  private final List<SimBroker> leaving = cluster.brokers().subList(0, 3);
  private final String first = leaving.getFirst().toString();
  private final KeyedLoad load;

  DrainTest() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(8).withSegments(1_024, 60_000));
    load = KeyedLoad.trickle(cluster, TOPIC, 64);
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void drainedBrokersAndOneMoreMayAllBeDestroyedOnceRemoved() {
    DrainProgress begun = cluster.await(admin.drainBroker(first));
    assertThat(begun.state()).isEqualTo(State.DRAINING);
    assertThat(begun.vnodes()).isPositive();
    cluster.awaitAnswer(() -> admin.describeDrain(first), progress -> progress.segments() > 0);
    await(first, State.DRAINED);
    leaving.forEach(broker -> cluster.await(admin.removeBroker(broker.toString())));
    leaving.forEach(broker -> await(broker.toString(), State.ABSENT));
    assertThat(load.longestWait()).isLessThan(Duration.ofSeconds(1));

    leaving.forEach(broker -> broker.machine().cutPower());
    assertThat(
            cluster
                .awaitStatus(status -> status.view().map().roster().size() == 3)
                .underReplicated())
        .isZero();
    cluster.brokers().getLast().machine().cutPower();
    load.audit();
  }

  @Test
  void aRemovedBrokerStaysOutUntilItIsStartedAgain() {
    cluster.await(admin.removeBroker(first));
    await(first, State.ABSENT);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.await(admin.describeDrain(first)).state()).isEqualTo(State.ABSENT);

    leaving.getFirst().restart();
    await(first, State.SERVING);
    load.audit();
  }

  @Test
  void aRemovalOutlivesTheBrokerAndARestartOfAllTheOthers() {
    cluster.await(admin.removeBroker(first));
    leaving.getFirst().machine().cutPower();
    cluster.othersThan(leaving.getFirst()).forEach(SimBroker::restart);

    await(first, State.ABSENT);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    load.audit();
  }

  @Test
  void aDrainedBrokerThatStaysDownIsDroppedAndFurtherOrdersAreRefused() {
    cluster.await(admin.drainBroker(first));
    await(first, State.DRAINED);
    leaving.getFirst().machine().cutPower();

    await(first, State.ABSENT);
    assertThat(cluster.awaitFailure(admin.drainBroker(first)).code())
        .isEqualTo(ErrorCode.BAD_REQUEST);
    load.audit();
  }

  @Test
  void theLastBrokerOfAZoneIsRefusedUntilTheOthersDrainIsCancelled() {
    String sameZone = cluster.zoneOf(leaving.getFirst()).getLast().toString();
    cluster.await(admin.drainBroker(first));
    assertThat(cluster.awaitFailure(admin.drainBroker(sameZone)).code())
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(cluster.awaitFailure(admin.drainBroker("nobody")).code())
        .isEqualTo(ErrorCode.BAD_REQUEST);

    assertThat(cluster.await(admin.cancelDrain(first)).state()).isEqualTo(State.SERVING);
    cluster.await(admin.drainBroker(sameZone));
    await(sameZone, State.DRAINED);
    load.audit();
  }

  private void await(String broker, State state) {
    cluster.awaitAnswer(() -> admin.describeDrain(broker), progress -> progress.state() == state);
  }
}
