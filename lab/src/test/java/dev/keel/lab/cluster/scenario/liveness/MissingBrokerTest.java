package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client that had no business with a broker when it froze need not find that out the slow way.
 */
class MissingBrokerTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aProducerThatWasIdleGoesStraightToTheSuccessor() {
    Producer producer = cluster.newClient().keel().producer();
    for (int i = 0; i < 12; i++) {
      cluster.createTopic("berth-" + i);
      cluster.await(producer.send("berth-" + i, "a", "a0"));
    }
    cluster.writerOf("berth-0").machine().pause();
    cluster.runFor(Duration.ofSeconds(2));

    Duration start = cluster.world().now();
    cluster.await(producer.send("berth-0", "a", "a1"));

    assertThat(cluster.world().now().minus(start)).isLessThan(Duration.ofMillis(100));
  }

  /** With twelve brokers, most leaders share no vnode and no segment with the one that freezes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void brokersThatHadNoBusinessWithItDoNotWaitItOutAnew(long seed) {
    SimCluster wide = new SimCluster(new World(seed), 12, 12, StorageSettings.DEFAULT);
    Producer producer = wide.newClient().keel().producer();
    List<String> topics = IntStream.range(0, 120).mapToObj(i -> "berth-" + i).toList();
    for (String topic : topics) {
      wide.createTopic(topic);
      wide.await(producer.send(topic, "a", "a0"));
    }

    wide.writerOf("berth-0").machine().pause();
    Duration start = wide.world().now();
    topics.stream().map(topic -> producer.send(topic, "a", "a1")).toList().forEach(wide::await);

    assertThat(wide.world().now().minus(start)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void wordOfSeveralThatFreezeTogetherIsNotRepeatedOverAndOver() {
    SimCluster wide = new SimCluster(new World(1), 12, 12, StorageSettings.DEFAULT);
    SimClient client = wide.newClient();
    Producer producer = client.keel().producer();
    for (int i = 0; i < 60; i++) {
      wide.createTopic("berth-" + i);
      wide.await(producer.send("berth-" + i, "a", "a0"));
    }
    Map<List<Object>, Integer> cries = new HashMap<>();
    wide.world()
        .tap(
            sent -> {
              if (sent.to().equals(client.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Notice.PeerStatus news
                  && !news.responsive()) {
                cries.merge(List.of(sent.from(), news), 1, Integer::sum);
              }
            });

    wide.brokers().subList(0, 4).forEach(broker -> broker.machine().pause());
    wide.runFor(Duration.ofSeconds(1));

    assertThat(cries.values()).containsOnly(1);
  }
}
