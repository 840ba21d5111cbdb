package dev.keel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedProducerTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SharedProducer shared = new SharedProducer(cluster.client());

  @Test
  void aTopicsRecordsKeepTheirOrderHoweverManyOtherTopicsAreTriedBetween() {
    cluster.createTopic("arrivals");
    String manifest = "x".repeat(500_000);
    var backlog =
        IntStream.range(0, 40)
            .mapToObj(i -> shared.forTopic("arrivals").send("arrivals", "ship-7", manifest))
            .toList();

    IntStream.range(0, 60_000).forEach(i -> shared.forTopic("other-" + i));
    cluster.await(shared.forTopic("arrivals").send("arrivals", "ship-7", "sailed"));
    backlog.forEach(cluster::await);

    assertThat(cluster.readValues("arrivals", Start.EARLIEST).indexOf("sailed")).isEqualTo(40);
  }
}
