package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Some links between five brokers stay cut. Two replicas of the topic's vnode reach each other, and
 * so do three of the brokers, so the topic must be served.
 */
class CutLinksTest {
  private final SimCluster cluster = new SimCluster(1, 5, StorageSettings.SMALL);
  private final ClusterMap map = cluster.await(cluster.admin().view()).map();
  private final Producer producer = cluster.client().producer();
  private final List<String> values = new ArrayList<>();
  private final List<CompletableFuture<?>> sends = new ArrayList<>();

  @Test
  void aLeaderFencesAReplicaThatItCannotReach() {
    String topic =
        topicWhere(
            name ->
                !copiesOf(name).contains(cluster.leaderFor(name))
                    && !replicasOf(name).containsAll(copiesOf(name).subList(1, 3)));
    List<SimBroker> copies = copiesOf(topic);
    SimBroker leader = cluster.leaderFor(topic);
    SimBroker follower = without(copies.subList(1, 3), replicasOf(topic)).getFirst();

    cut(leader, follower);
    copies.getFirst().machine().cutPower();

    assertServed(topic);
  }

  @Test
  void aCopyIsFilledFromAReplicaThatIsCutOffFromIt() {
    String topic = topicWhere(name -> !replicasOf(name).contains(cluster.writerOf(name)));
    List<SimBroker> copies = copiesOf(topic);

    cut(copies.get(0), copies.get(1));
    send(topic, Duration.ofSeconds(1));
    copies.get(2).machine().cutPower();

    assertServed(topic);
  }

  @Test
  void workLeavesTwoBrokersThatEachReachOnlyOneOther() {
    String topic = topicWhere(name -> !replicasOf(name).contains(cluster.writerOf(name)));
    SimBroker writer = cluster.writerOf(topic);
    SimBroker hub = copiesOf(topic).stream().filter(replicasOf(topic)::contains).findFirst().get();

    for (SimBroker outsider : without(cluster.brokers(), replicasOf(topic))) {
      without(cluster.othersThan(outsider), List.of(hub)).forEach(other -> cut(outsider, other));
    }

    assertServed(topic);
    assertThat(cluster.writerOf(topic)).isNotEqualTo(writer);
  }

  /** It writes the fewest of the topic's ranges, since none lasts, so it is the first choice. */
  @Test
  void aWriterThatReachesNoFollowerIsPassedOver() {
    var ranges = cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(16)).ranges();
    SimBroker leader = cluster.leaderFor("arrivals");
    List<SimBroker> copies =
        ranges.stream()
            .map(range -> brokersWith(range.placement().replicas()))
            .filter(replicas -> !replicas.contains(leader))
            .findFirst()
            .orElseThrow();

    copies.subList(1, 3).forEach(follower -> cut(copies.getFirst(), follower));

    IntStream.range(0, 200).forEach(i -> sends.add(producer.send("arrivals", "k" + i, "v")));
    assertAllAcknowledged();
  }

  @Test
  void aCoordinatorFindsATopicsLeaderThoughItReachesNoReplicaThatKnowsIt() {
    SimBroker coordinator = cluster.coordinatorOf("billing");
    String topic = topicWhere(name -> !replicasOf(name).contains(coordinator));
    SimBroker leader = cluster.leaderFor(topic);
    SimBroker ignorant = without(replicasOf(topic), List.of(leader)).getFirst();

    without(replicasOf(topic), List.of(ignorant)).forEach(replica -> cut(coordinator, replica));
    cut(leader, ignorant);
    assertServed(topic);

    var member = cluster.await(cluster.client().join("billing", List.of(topic), Start.EARLIEST));
    assertThat(cluster.await(member.poll(1, Duration.ofSeconds(5))).records()).hasSize(1);
  }

  private void assertServed(String topic) {
    send(topic, Duration.ofSeconds(2));
    assertAllAcknowledged();
    assertThat(cluster.readValues(topic, Start.EARLIEST)).isEqualTo(values);
  }

  private void assertAllAcknowledged() {
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(sends).allMatch(send -> send.isDone() && !send.isCompletedExceptionally());
  }

  private void send(String topic, Duration duration) {
    for (int i = 0; i < duration.toMillis() / 100; i++) {
      values.add("a" + values.size());
      sends.add(producer.send(topic, "a", values.getLast()));
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private String topicWhere(Predicate<String> test) {
    String topic =
        IntStream.range(0, 200).mapToObj(this::createTopic).filter(test).findFirst().get();
    send(topic, Duration.ofMillis(500));
    return topic;
  }

  private String createTopic(int number) {
    return cluster.createTopic("topic-" + number).name().value();
  }

  /** The writer first. */
  private List<SimBroker> copiesOf(String topic) {
    return brokersWith(cluster.describe(topic).ranges().getFirst().placement().replicas());
  }

  private List<SimBroker> replicasOf(String name) {
    return brokersWith(map.replicasOf(map.ring().ownerOf(name)));
  }

  private List<SimBroker> brokersWith(List<DiskId> disks) {
    return disks.stream().map(cluster::withDisk).toList();
  }

  private static List<SimBroker> without(List<SimBroker> all, List<SimBroker> some) {
    return all.stream().filter(broker -> !some.contains(broker)).toList();
  }

  private void cut(SimBroker one, SimBroker other) {
    cluster.world().partition(List.of(one.machine()), List.of(other.machine()));
  }
}
