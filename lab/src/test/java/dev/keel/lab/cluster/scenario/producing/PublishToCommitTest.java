package dev.keel.lab.cluster.scenario.producing;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PublishToCommitTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aRecordIsPublishedDeliveredAndCommitted() {
    cluster.createTopic("arrivals");
    var member =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));

    cluster.publish("arrivals", "a1");
    var delivery = cluster.await(member.poll(10, A_WHILE));
    cluster.await(member.commit(delivery.cursor()));
    cluster.await(member.leave());
    cluster.publish("arrivals", "a2");
    var successor =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));

    assertThat(valuesOf(delivery.records())).containsExactly("a1");
    assertThat(valuesOf(cluster.await(successor.poll(10, A_WHILE)).records()))
        .containsExactly("a2");
  }
}
