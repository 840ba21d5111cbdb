package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleCostTest {
  private final SimCluster cluster = new SimCluster(11, 3, StorageSettings.DEFAULT);

  private record Cost(int timers, int files, int connections, long framesIn10Seconds) {}

  @Test
  void topicsAndGroupsCostNoTimerFileConnectionOrMessageEach() {
    open(0, 20);
    Cost few = cost();

    open(20, 2000);
    Cost many = cost();

    assertThat(many.timers()).isLessThan(few.timers() + 20);
    assertThat(many.files()).isLessThan(few.files() + 10);
    assertThat(many.connections()).isLessThanOrEqualTo(few.connections());
    assertThat(many.framesIn10Seconds()).isLessThan(few.framesIn10Seconds() * 11 / 10);
  }

  /**
   * Makes topics that have each had a record, and each have three groups with a member that waits.
   */
  private void open(int from, int to) {
    var producer = cluster.client().producer();
    forEach(from, to, i -> cluster.admin().createTopic("topic-" + i, TopicSettings.DEFAULT));
    forEach(from, to, i -> producer.send("topic-" + i, "key", "value"));
    forEach(
        3 * from,
        3 * to,
        i -> cluster.client().join("group-" + i, List.of("topic-" + i / 3), Start.EARLIEST));
  }

  private void forEach(int from, int to, IntFunction<CompletableFuture<?>> operation) {
    IntStream.range(from, to).mapToObj(operation).toList().forEach(future -> cluster.await(future));
  }

  private Cost cost() {
    cluster.runFor(Duration.ofMinutes(1));
    Machine broker = cluster.brokers().getFirst().machine();
    long before = broker.framesSent();
    cluster.runFor(Duration.ofSeconds(10));
    return new Cost(
        broker.pendingTimers(),
        broker.openFiles(),
        broker.openConnections(),
        broker.framesSent() - before);
  }
}
