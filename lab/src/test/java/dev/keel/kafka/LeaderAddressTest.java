package dev.keel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.testing.ExpectedToFail;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka drops a node's connection, and backs off further, whenever its address changes. */
class LeaderAddressTest {
  private static final List<Address> SEEDS =
      List.of(new Address("alpha", 9092), new Address("beta", 9092), new Address("gamma", 9092));

  private final SimCluster cluster = new SimCluster(1);

  /** In the control both answers come from one listener. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  @ExpectedToFail(bug = 125, with = "the leader's address in the second answer", cases = 2)
  void healthyListenersGiveTheLeaderOneAddress(int second) {
    cluster.createTopic("arrivals");

    Address first = leaderNamedBy(SEEDS.getFirst());

    assertThat(leaderNamedBy(SEEDS.get(second)))
        .as("the leader's address in the second answer")
        .isEqualTo(first);
  }

  private Address leaderNamedBy(Address listener) {
    var settings = new KafkaListenerSettings(listener, listener, SEEDS, Map.of());
    MetadataResponseData answer =
        cluster.await(
            new MetadataResponder(settings, cluster.client().admin(), () -> false)
                .describe(
                    MetadataRequest.Builder.allTopics().build((short) 9),
                    Authenticator.disabled().authenticate(null, "test"),
                    new KafkaExchange(new MemoryBudget(1 << 20))));
    int id = answer.topics().iterator().next().partitions().getFirst().leaderId();
    var leader = answer.brokers().find(id);
    return new Address(leader.host(), leader.port());
  }
}
