package dev.keel.lab.cluster.scenario.restarts;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All brokers lose power, and a whole zone does not return. */
class GiveUpZoneTest {
  private final SimCluster cluster = new SimCluster(new World(1), 9, 9, 3, 8, StorageSettings.TINY);
  private final List<SimBroker> absent = cluster.zoneOf(cluster.brokers().getFirst());
  private final List<String> topics = IntStream.range(0, 12).mapToObj(i -> "feed-" + i).toList();

  @Test
  void oneCommandEndsEveryWaitAndTheZoneLaterJoinsEmpty() {
    topics.forEach(cluster::createTopic);
    topics.forEach(topic -> cluster.publish(topic, "a1"));
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().stream().filter(broker -> !absent.contains(broker)).forEach(SimBroker::start);
    cluster.awaitStatus(status -> status.view().awaitedDisks().size() == absent.size());

    String zone = requireNonNull(absent.getFirst().zone()).value();
    cluster.await(cluster.admin().giveUps().ofZone(zone, true));
    cluster.awaitStatus(ClusterStatus::isServing);
    topics.forEach(topic -> cluster.publish(topic, "a2"));
    absent.forEach(SimBroker::start);

    cluster.awaitStatus(status -> ClusterJson.of(status).problems().isEmpty());
    assertThat(absent).allMatch(broker -> broker.timesQuarantined() == 1);
    for (String topic : topics) {
      assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1", "a2");
    }
  }
}
