package dev.keel.lab.cluster.process.scaling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Topics and groups cost a broker no thread and no open file. */
@Tag("cpu-bound")
@EnabledOnOs(OS.LINUX)
class ManyStreamsIT {
  private static final int TOPICS = 20_000;
  private static final int GROUPS = 60_000;
  private static final int IN_FLIGHT = 500;
  private static final int ATTEMPTS = 3;

  @Test
  void threeBrokersHoldAllOfTidewatersTopicsAndGroups() throws IOException {
    try (DevClusterFixture cluster = DevClusterFixture.start();
        InternalClient client = InternalClient.connect(cluster.servers())) {
      ClusterAdmin admin = client.clusterAdmin();
      GroupCalls groups = client.groupCalls();
      Producer producer = client.producer();

      make(TOPICS, "topics", i -> admin.createTopic(topic(i), TopicSettings.DEFAULT));
      make(GROUPS, "groups", i -> groups.join("group-" + i, List.of(topic(i)), Start.EARLIEST));
      make(TOPICS, "first records", i -> producer.send(topic(i), "ship-7", "docked"));

      assertThat(admin.listTopics().join()).hasSize(TOPICS);
      assertThat(admin.listGroups().join()).hasSize(GROUPS);
      for (DevClusterFixture.Broker broker : cluster.brokers()) {
        long threads = count(broker, "task");
        long files = count(broker, "fd");
        System.out.printf("%s has %d threads and %d open files%n", broker.id(), threads, files);
        assertThat(threads).as("threads").isLessThan(60);
        assertThat(files).as("open files").isLessThan(TOPICS / 50);
      }
    }
  }

  private static String topic(int number) {
    return "topic-" + number % TOPICS;
  }

  private static void make(int count, String what, IntFunction<CompletableFuture<?>> call) {
    long began = System.nanoTime();
    Deque<CompletableFuture<?>> inFlight = new ArrayDeque<>();
    for (int i = 0; i < count; i++) {
      if (inFlight.size() == IN_FLIGHT) {
        inFlight.removeFirst().join();
      }
      int number = i;
      inFlight.add(retrying(ATTEMPTS, () -> call.apply(number).thenRun(() -> {})));
    }
    inFlight.forEach(CompletableFuture::join);
    System.out.printf("Made %d %s in %.1f s%n", count, what, (System.nanoTime() - began) / 1e9);
  }

  /** A timeout is a legal answer, and cold JVMs on a busy machine give some. */
  private static CompletableFuture<Void> retrying(
      int attempts, Supplier<CompletableFuture<Void>> call) {
    return call.get()
        .exceptionallyCompose(
            failure ->
                attempts > 1
                        && failure.getCause() instanceof KeelException keel
                        && keel.code() == ErrorCode.UNAVAILABLE
                    ? retrying(attempts - 1, call)
                    : CompletableFuture.failedFuture(failure));
  }

  private static long count(DevClusterFixture.Broker broker, String directory) throws IOException {
    try (Stream<Path> entries = Files.list(Path.of("/proc", "" + broker.pid(), directory))) {
      return entries.count();
    }
  }
}
