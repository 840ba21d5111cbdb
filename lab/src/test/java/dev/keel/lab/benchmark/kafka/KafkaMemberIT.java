package dev.keel.lab.benchmark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemMember;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.WorkloadFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The heartbeat blocker and the counts rest on how Kafka's clients work inside, which a release may
 * change.
 */
@Timeout(300)
class KafkaMemberIT {
  private static final String TOPIC = "arrivals";
  private static final String THREE_BROKERS =
      """
      {"phases": [{"seconds": 1, "rate": 1}, {"seconds": 1, "rate": 1}]}
      """;

  private static final class Biller implements SystemMember.Listener {
    final SystemMember member;
    final List<String> handled = new ArrayList<>();
    final List<CallResult> commits = new ArrayList<>();
    long generation;
    boolean restarted;

    Biller(SystemClients clients) {
      member = clients.join(0, "billing", List.of(TOPIC), this);
    }

    void pollUntil(BooleanSupplier done) {
      while (!done.getAsBoolean()) {
        member.poll(
            1,
            Duration.ofMillis(100),
            (topic, key, value) -> handled.add(UTF_8.decode(value).toString()));
      }
    }

    @Override
    public void generation(long current) {
      generation = current;
    }

    @Override
    public Consumer<CallResult> commitBegins() {
      return commits::add;
    }

    @Override
    public void restarted() {
      restarted = true;
    }
  }

  @Test
  void aFrozenMemberLosesItsPlaceAndItsSuccessorGoesOnFromItsLastCommit(@TempDir Path directory) {
    var kafka = new KafkaSystem(true);
    try (ServerFleet fleet =
            ServerFleet.start(kafka, WorkloadFile.parse(THREE_BROKERS), directory);
        SystemOperator operator = kafka.operate(fleet.addresses());
        SystemClients clients = kafka.connect(fleet.addresses(), 1)) {
      operator.awaitCluster();
      operator.createTopics(List.of(new Population.Topic(TOPIC, List.of(), List.of(), 1, 2)));
      List.of("first", "second", "third").forEach(value -> send(clients, value));
      var frozen = new Biller(clients);
      frozen.pollUntil(() -> frozen.handled.size() == 1);
      frozen.member.commit(true);
      frozen.pollUntil(() -> frozen.handled.size() == 3);

      frozen.member.fallSilent();
      var successor = new Biller(clients);
      successor.pollUntil(() -> successor.handled.contains("third"));
      frozen.member.wake();
      frozen.member.commit(true);
      frozen.pollUntil(() -> frozen.restarted);

      assertThat(frozen.commits).containsExactly(CallResult.OK, CallResult.REFUSED);
      assertThat(successor.handled).containsExactly("second", "third");
      assertThat(successor.generation).isGreaterThan(frozen.generation);
      assertThat(clients.recordsSent()).containsExactlyInAnyOrder(0, 0, 3);
      assertThat(clients.extraRequests()).isPositive();
    }
  }

  private static void send(SystemClients clients, String value) {
    var answer = new CompletableFuture<CallResult>();
    clients.newFeed(0).send(TOPIC, new byte[16], value.getBytes(UTF_8), answer::complete);
    assertThat(answer.join()).isEqualTo(CallResult.OK);
  }
}
