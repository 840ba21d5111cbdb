package dev.keel.lab.cluster.process.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.InternalClient;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An operator follows docs/runbooks.md when two of a range's three replicas are gone. */
class OfflineRangeIT {
  @AutoClose
  private final DevClusterFixture cluster =
      DevClusterFixture.start(7, Map.of("KEEL_LOST_AFTER", "10s"));

  private final Operator operator = new Operator(cluster);

  @Test
  void itIsRevivedFromItsSurvivingCopy() {
    String topic = "";
    List<BrokerId> doomed = List.of();
    try (InternalClient client = InternalClient.connect(cluster.servers())) {
      ClusterView view = client.clusterAdmin().view().join();
      for (int i = 0; doomed.isEmpty(); i++) {
        topic = "arrivals-" + i;
        List<DiskId> two =
            client
                .clusterAdmin()
                .createTopic(topic, TopicSettings.DEFAULT)
                .join()
                .ranges()
                .getFirst()
                .placement()
                .followers();
        if (Collections.disjoint(view.map().replicasOf(view.map().ring().ownerOf(topic)), two)) {
          doomed = view.namesOf(two);
        }
      }
    }
    operator.publish(topic, "a1");

    operator.destroy(doomed.stream().mapToInt(id -> cluster.indexOf(id.value())).toArray());
    operator.awaitOutput("cluster status", "Topics with an offline range");
    operator.awaitOutput(
        "topic describe " + topic, "keel topic revive " + topic + " --accept-loss");
    operator.run("topic revive " + topic + " --accept-loss");

    operator.publish(topic, "a2");
    assertThat(operator.read(topic, 2)).containsExactly("a1", "a2");
  }
}
