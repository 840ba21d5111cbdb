package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.wire.GroupRequest.GetGeneration;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Among five brokers a group's request first waits for a quorum, so many are let in at once. */
class GroupFloodTest {
  private static final Duration LATENCY = Duration.ofMillis(20);

  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
  private final SimBroker coordinator = cluster.coordinatorOf("billing");
  private final GetGeneration question = new GetGeneration(new GroupName("billing"));

  @Test
  void anotherClientDoesNotWaitBehindAFlood() {
    RawClient flooder = new RawClient(cluster);
    RawClient other = new RawClient(cluster);
    cluster.await(flooder.send(coordinator, question));
    cluster.await(other.send(coordinator, question));
    for (SimBroker peer : cluster.othersThan(coordinator)) {
      cluster.world().setLatency(coordinator.machine(), peer.machine(), LATENCY, LATENCY);
    }

    var flood = Stream.generate(() -> flooder.send(coordinator, question)).limit(4_000).toList();
    cluster.runFor(LATENCY);
    coordinator.machine().slowTasksBy(Duration.ofNanos(20_000));
    cluster.await(other.send(coordinator, question));

    assertThat(flood.stream().filter(CompletableFuture::isDone).count()).isLessThan(1_000);
  }
}
