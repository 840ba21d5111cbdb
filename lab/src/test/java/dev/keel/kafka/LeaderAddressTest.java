package dev.keel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer may ask any listener, so all must tell it the same. */
class LeaderAddressTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1);
  private final List<SimBroker> brokers = cluster.brokers();
  private final Map<SimBroker, MetadataResponder> listeners = new HashMap<>();
  private final Map<Integer, String> hostsById = new HashMap<>();

  @BeforeEach
  void startListeners() {
    cluster.createTopic(TOPIC);
    brokers.forEach(broker -> restartWithListener(broker, 4));
    brokers.forEach(this::askAt);
  }

  @Test
  void healthyListenersGiveTheLeaderOneAddress() {
    SimBroker first = leaderNamedBy(brokers.getFirst());

    assertThat(brokers.stream().map(this::leaderNamedBy)).containsOnly(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAgreeOnAnotherWhenTheLeaderFails(boolean frozen) {
    SimBroker old = leaderNamedBy(brokers.getFirst());
    if (frozen) {
      old.machine().pause();
    } else {
      cluster.isolate(old);
    }
    cluster.runFor(Duration.ofMillis(1500));

    List<SimBroker> asked = frozen ? cluster.othersThan(old) : brokers;
    assertThat(asked.stream().map(this::leaderNamedBy).distinct()).hasSize(1).doesNotContain(old);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void oneThatIsGivenAnotherNumberOfPartitionsShowsThatOfTheOthers(int partitions) {
    restartWithListener(brokers.getFirst(), partitions);

    assertThat(brokers).allSatisfy(broker -> assertThat(askAt(broker)).hasSize(4));
  }

  private void restartWithListener(SimBroker broker, int partitions) {
    var address = new Address(broker.address().host(), 9092);
    var settings =
        new KafkaListenerSettings(address, address, List.of(), Map.of(TOPIC, partitions));
    broker.announceKafka(settings.endpoint());
    broker.restart();
    cluster.runFor(Duration.ofSeconds(10));
    var directory =
        new ListenerDirectory(settings, broker.node()::view, broker.node()::seemsCutOff);
    listeners.put(broker, new MetadataResponder(directory, cluster.client()));
  }

  private SimBroker leaderNamedBy(SimBroker listener) {
    String host = hostsById.get(askAt(listener).getFirst().leaderId());
    return brokers.stream()
        .filter(each -> each.address().host().equals(host))
        .findAny()
        .orElseThrow();
  }

  /** librdkafka drops a node's connection, and backs off further, whenever its address changes. */
  private List<MetadataResponsePartition> askAt(SimBroker listener) {
    MetadataResponseData answer =
        cluster.await(
            requireNonNull(listeners.get(listener))
                .describe(
                    new MetadataRequest.Builder(List.of(TOPIC), false).build((short) 9),
                    SimListener.FEED,
                    false,
                    new KafkaExchange(new MemoryBudget(1 << 20))));
    for (var node : answer.brokers()) {
      assertThat(hostsById.computeIfAbsent(node.nodeId(), id -> node.host()))
          .isEqualTo(node.host());
    }
    return answer.topics().iterator().next().partitions();
  }
}
