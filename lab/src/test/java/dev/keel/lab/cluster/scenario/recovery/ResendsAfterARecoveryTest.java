package dev.keel.lab.cluster.scenario.recovery;

import static dev.keel.lab.cluster.scenario.recovery.GivenUpHistory.TOPIC;
import static dev.keel.lab.cluster.scenario.recovery.GivenUpHistory.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery leaves a tail, whose record has been resent. A second one may follow. */
class ResendsAfterARecoveryTest {
  /** Each history skips a random way ahead. */
  private static final int SEEDS = 12;

  @ParameterizedTest(name = "recovered: {0}")
  @ValueSource(booleans = {true, false})
  void theResendsAreFoundWhicheverHistorySkippedFurther(boolean recovered) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var history = new GivenUpHistory(seed);
      SimCluster cluster = history.cluster;
      history.createTopic();
      send(cluster, 0, "equal");
      List<SimBroker> holders =
          history.takeBack(
              () -> {
                history.running().forEach(SimBroker::restart);
                cluster.runFor(WHILE);
                send(cluster, 1, "resent");
                send(cluster, 2, "equal");
              });
      send(cluster, 1, "resent");
      history.bringBackWitnesses();
      if (recovered) {
        history.replicas().stream()
            .filter(each -> !holders.contains(each))
            .limit(2)
            .forEach(lost -> lost.machine().kill());
        history.recover();
      }

      List<OrphanedTail> tails = history.tails();
      assertThat(history.orphanedRecords()).containsExactly("resent", "equal");

      assertThat(
              cluster.await(cluster.admin().findResent(tails, false)).values().stream()
                  .flatMap(Set::stream))
          .as("the resent records, at seed %d", seed)
          .containsExactly(tails.getFirst().from());
    }
  }

  private static void send(SimCluster cluster, long sequence, String value) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", sequence));
    cluster.await(feed.send(TOPIC, "a", value));
  }
}
