package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.GroupDescription;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A group is doubled under load, so each old member must commit and release a range. */
@SuppressWarnings("FutureReturnValueIgnored") // The group's state shows what became of them.
class LargeRebalanceTest {
  private static final int MEMBERS = 512;
  private static final int FEW = 8;

  private final SimCluster cluster = new SimCluster(new World(3), 5, 4, StorageSettings.DEFAULT);
  private final List<SimClient> clients = Stream.generate(cluster::newClient).limit(8).toList();
  private final List<GroupConsumer> consumers = new ArrayList<>();
  private int sent;
  private int expelled;

  @Test
  void doublingToAThousandMembersTakesAFewGenerationsAndExpelsNobody() {
    cluster.world().setUsualLatency(Duration.ofMillis(4), Duration.ofMillis(6));
    start(MEMBERS);

    assertThatItDoubles(MEMBERS);
  }

  @Test
  void soItDoesWhenOneWriterIsFarAway() {
    start(64);
    List<SimBroker> leaders =
        List.of(cluster.coordinatorOf("billing"), cluster.leaderFor("arrivals"));
    SimBroker far = cluster.brokers().stream().filter(b -> !leaders.contains(b)).findFirst().get();
    Duration oneWay = Duration.ofMillis(100);
    for (SimBroker other : cluster.othersThan(far)) {
      cluster.world().setLatency(far.machine(), other.machine(), oneWay, oneWay);
    }

    assertThatItDoubles(64);
  }

  @Test
  void manyLeavesShareAGenerationToo() {
    start(64);
    long before = generation();

    consumers.subList(0, 32).forEach(GroupConsumer::leave);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(describe().members()).hasSize(32);
    assertThat(generation() - before).isLessThanOrEqualTo(FEW);
  }

  private void start(int members) {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(2 * members));
    join(members);
    cluster.runFor(Duration.ofSeconds(5));
    feed(cluster.client().producer());
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void assertThatItDoubles(int members) {
    long before = generation();

    join(members);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(expelled).isZero();
    assertThat(describe().members().size()).isEqualTo(2 * members);
    assertThat(describe().members())
        .allMatch(
            member -> !member.isRevoking() && !member.ownedKeys().getFirst().keys().isEmpty());
    assertThat(generation() - before).isLessThanOrEqualTo(FEW);
  }

  private GroupDescription describe() {
    return cluster.await(cluster.admin().describeGroup("billing")).description();
  }

  private long generation() {
    return describe().token().generation().value();
  }

  private void feed(Producer producer) {
    for (int i = 0; i < 10; i++) {
      producer.send("arrivals", "key-" + sent++, "value");
    }
    cluster.world().after(Duration.ofMillis(20), () -> feed(producer));
  }

  private void join(int members) {
    for (int i = 0; i < members; i++) {
      clients
          .get(i % clients.size())
          .keel()
          .join("billing", List.of("arrivals"), Start.EARLIEST)
          .thenAccept(
              consumer -> {
                consumers.add(consumer);
                poll(consumer);
              });
    }
  }

  private void poll(GroupConsumer consumer) {
    consumer
        .poll(500, Duration.ofSeconds(1))
        .whenComplete(
            (delivery, failure) -> {
              if (failure == null) {
                take(consumer, delivery);
              } else {
                poll(consumer); // A member that stopped polling would never show its expulsion.
              }
            });
  }

  private void take(GroupConsumer consumer, Delivery delivery) {
    expelled += delivery.restarted() ? 1 : 0;
    if (delivery.records().isEmpty() && !delivery.revoking()) {
      poll(consumer);
    } else {
      consumer.commit(delivery.cursor()).whenComplete((done, failure) -> poll(consumer));
    }
  }
}
