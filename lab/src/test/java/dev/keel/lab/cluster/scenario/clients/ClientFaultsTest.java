package dev.keel.lab.cluster.scenario.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.ClientFaults;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random stories in which it is the client that suffers, and gives up on some of its calls. */
class ClientFaultsTest {
  private static final Duration TICK = Duration.ofMillis(10);
  private static final ProducerOptions HASTY =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofMillis(700));

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keel.mischief.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsAcknowledgedIsStoredOnceInOrderAndWhatIsRefusedIsNot(long seed) {
    var cluster = new SimCluster(seed);
    cluster.createTopic("arrivals");
    var client = cluster.newClient();
    var producer = client.keel().producer(HASTY);
    List<CompletableFuture<?>> sent = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      cluster.world().after(TICK.multipliedBy(i), () -> sent.add(send(producer, sent.size())));
    }

    while (sent.size() < 3000) {
      new ClientFaults(cluster, "arrivals").injectAll(client, Duration.ofSeconds(4));
    }
    cluster.await(producer.flush());
    cluster.runFor(Duration.ofSeconds(10));

    Set<Integer> stored = storedOnceInOrder(cluster);
    for (int number = 0; number < sent.size(); number++) {
      if (!sent.get(number).isCompletedExceptionally()) {
        assertThat(stored.contains(number)).as("%d was acknowledged", number).isTrue();
      } else if (cluster.awaitFailure(sent.get(number)).isRefusal()) {
        assertThat(stored.contains(number)).as("%d was refused", number).isFalse();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void namedProducersThatTakeOverFromEachOtherStoreEveryRecordOnce(long seed) {
    var cluster = new SimCluster(seed);
    cluster.createTopic("arrivals");
    var client = cluster.newClient();
    int next = 0;
    while (next < 3000) {
      int first = next;
      var producer = client.keel().producer(HASTY.named("berth-7", first));
      List<CompletableFuture<?>> sent = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        cluster
            .world()
            .after(TICK.multipliedBy(i), () -> sent.add(send(producer, first + sent.size())));
      }
      new ClientFaults(cluster, "arrivals").injectAll(client, Duration.ofSeconds(4));
      cluster.runUntil(() -> sent.size() == 300);
      cluster.await(producer.flush());
      next += (int) sent.stream().takeWhile(record -> !record.isCompletedExceptionally()).count();
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(storedOnceInOrder(cluster)).containsAll(IntStream.range(0, next).boxed().toList());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMemberThatCancelsPollsAndAnotherTogetherBillEveryRecordOnce(long seed) {
    var cluster = new SimCluster(seed);
    cluster.createTopic("arrivals");
    var feeds = KeyedLoad.trickle(cluster, "arrivals");
    var billedRecords = new BillingMember.BilledRecords();
    var fickle = new BillingMember(cluster, "billing", List.of("arrivals"), billedRecords);
    fickle.cancelPollsAfter(Duration.ofMillis(5));

    for (int round = 0; round < 6; round++) {
      var visitor = new BillingMember(cluster, "billing", List.of("arrivals"), billedRecords);
      new ClientFaults(cluster, "arrivals")
          .injectAll(fickle.client, Duration.ofSeconds(round % 2 == 0 ? 3 : 24));
      visitor.leave();
    }
    feeds.stop();
    cluster.runUntil(() -> billedRecords.delivered.size() == feeds.total());
    cluster.runFor(Duration.ofSeconds(30));

    billedRecords.assertBalanced(cluster.read("arrivals", Start.EARLIEST).records());
  }

  private static CompletableFuture<?> send(Producer producer, int number) {
    return producer.send("arrivals", "key-" + number % 16, Integer.toString(number));
  }

  private static Set<Integer> storedOnceInOrder(SimCluster cluster) {
    List<Integer> stored =
        cluster.readValues("arrivals", Start.EARLIEST).stream().map(Integer::valueOf).toList();
    assertThat(stored).doesNotHaveDuplicates();
    stored.stream()
        .collect(Collectors.groupingBy(number -> number % 16))
        .values()
        .forEach(ofOneKey -> assertThat(ofOneKey).isSorted());
    return new HashSet<>(stored);
  }
}
