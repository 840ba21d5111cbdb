package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three simulated brokers with 20,000 topics, each of which takes a record a day. The brokers'
 * clocks jump together, in place of the wait. The heap that it prints holds all three brokers,
 * their simulated disks and the client. The build does not run it: {@code mvn -pl lab -am test
 * -Dtest=QuietYearBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class QuietYearBenchmark {
  private static final int TOPICS = Integer.getInteger("keel.topics", 20_000);
  private static final int DAYS = Integer.getInteger("keel.days", 365);
  private static final int VNODES = 64;
  private static final int IN_FLIGHT = 2_000;

  /** One broker's default heap, in which all three must fit together. */
  private static final long HEAP_LIMIT_MIB = 4_096;

  private final SimCluster cluster =
      new SimCluster(new World(1), 3, VNODES, StorageSettings.DEFAULT);

  @Test
  void threeBrokersLastAYear() {
    forEachTopic(topic -> cluster.admin().createTopic(topic, TopicSettings.DEFAULT));
    System.out.println("day,heap_mib,disks_mib,files,sealed_segments_of_a_topic");
    Producer producer = cluster.client().producer();
    for (int day = 1; day <= DAYS; day++) {
      // A feed is redeployed each week, and so has a new producer id.
      if (day % 7 == 0) {
        producer.close();
        producer = cluster.client().producer();
      }
      publishOnTheNextDay(producer, day);
      if (day == 1 || day % 20 == 0 || day == DAYS) {
        report(day);
      }
    }

    cluster.brokers().forEach(SimBroker::restart);
    cluster.awaitStatus(status -> status.isServing() && status.underReplicated() == 0);

    for (int topic = 0; topic < TOPICS; topic += Math.max(1, TOPICS / 20)) {
      assertThat(cluster.readValues("topic-" + topic, Start.EARLIEST))
          .isEqualTo(IntStream.rangeClosed(1, DAYS).mapToObj(day -> "day " + day).toList());
    }
  }

  private void publishOnTheNextDay(Producer producer, int day) {
    cluster.brokers().forEach(broker -> broker.machine().clock().skip(Duration.ofDays(1)));
    forEachTopic(topic -> producer.send(topic, "ship-7", "day " + day));
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void forEachTopic(Function<String, CompletableFuture<?>> call) {
    for (int first = 0; first < TOPICS; first += IN_FLIGHT) {
      IntStream.range(first, Math.min(TOPICS, first + IN_FLIGHT))
          .mapToObj(number -> call.apply("topic-" + number))
          .toList()
          .forEach(cluster::await);
    }
  }

  private void report(int day) {
    long diskBytes = cluster.brokers().stream().mapToLong(QuietYearBenchmark::writtenBytes).sum();
    System.gc();
    long heapMib = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
    System.out.printf(
        "%d,%d,%d,%d,%d%n",
        day,
        heapMib,
        diskBytes >> 20,
        cluster.brokers().getFirst().machine().disk().list().size(),
        cluster.describe("topic-0").sealedSegments());
    assertThat(heapMib).isLessThan(HEAP_LIMIT_MIB);
  }

  /** A simulated file's trailing zeros take no heap. */
  private static long writtenBytes(SimBroker broker) {
    Machine machine = broker.machine();
    return machine.disk().list().stream().mapToLong(machine.drive()::filledBytesOf).sum();
  }
}
