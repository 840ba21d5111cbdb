package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunawayMemberTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);

  @Test
  void aClientThatJoinsWithoutEndIsRefusedAndAnotherIsNot() {
    List<TopicName> topics = List.of(cluster.createTopic("arrivals").name());
    SimBroker coordinator = cluster.coordinatorOf("billing");
    RawClient runaway = new RawClient(cluster);
    List<CompletableFuture<Assignment>> joins = new ArrayList<>();
    for (int nonce = 0; nonce < 10_100; nonce++) {
      joins.add(
          runaway.send(
              coordinator,
              new Join(new GroupName("g" + nonce / 20), nonce, topics, StartPosition.EARLIEST)));
      if (nonce % 500 == 0) {
        cluster.runFor(Duration.ofMillis(50));
      }
    }
    joins.forEach(join -> cluster.runUntil(join::isDone));

    assertThat(joins).filteredOn(join -> !join.isCompletedExceptionally()).hasSize(10_000);
    assertThat(cluster.awaitFailure(joins.getLast()).message()).contains("too many members");
    cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));

    cluster.runFor(Member.SESSION_TIMEOUT.multipliedBy(2));
    runaway.join(coordinator, new Join(new GroupName("g0"), -1, topics, StartPosition.EARLIEST));
  }

  /** A gateway's callers all go through one client. A thousand members are the control. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void oneCallerOfAGatewayLeavesRoomForAnother(int members) {
    List<TopicName> topics = List.of(cluster.createTopic("arrivals").name());
    SimBroker coordinator = cluster.coordinatorOf("billing");
    RawClient gateway = new RawClient(cluster);
    for (int nonce = 0; nonce < members; nonce++) {
      var unused =
          gateway.send(
              coordinator,
              new Join(new GroupName("g" + nonce / 20), nonce, topics, StartPosition.EARLIEST)
                  .by("flood"));
      if (nonce % 500 == 499) {
        cluster.runFor(Duration.ofMillis(50));
      }
    }

    gateway.join(
        coordinator,
        new Join(new GroupName("billing"), -1, topics, StartPosition.EARLIEST).by("tenant"));
  }
}
