package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new client's first answer takes over a second, as after a TLS handshake on a long link. */
class DistantOperatorTest {
  private static final Duration ONE_WAY = Duration.ofMillis(600);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient distant = cluster.newClient();

  @BeforeEach
  void lengthenItsLinks() {
    cluster.createTopic("arrivals");
    cluster
        .brokers()
        .forEach(
            broker ->
                cluster.world().setLatency(distant.machine(), broker.machine(), ONE_WAY, ONE_WAY));
  }

  @Test
  void itCanProduce() {
    cluster.await(distant.keel().producer().send("arrivals", "a", "a1"));
  }

  @Test
  void andSeeTheCluster() {
    var view = distant.keel().clusterAdmin().view();
    cluster.runUntil(view::isDone);
    assertThat(view).isCompleted();
  }

  @Test
  void andBeginToRead() {
    var reader = distant.keel().read("arrivals", Start.EARLIEST);
    cluster.runUntil(reader::isDone);
    assertThat(reader).isCompleted();
  }

  @Test
  void andJoin() {
    var member = distant.keel().join("g", List.of("arrivals"), Start.EARLIEST);
    cluster.runUntil(member::isDone);
    assertThat(member).isCompleted();
  }
}
