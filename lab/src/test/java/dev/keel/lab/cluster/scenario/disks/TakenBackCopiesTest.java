package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A witness that was given up has copies of segments that the live history never opened. */
class TakenBackCopiesTest {
  private static final String NAMESAKE = "departures";

  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  @Test
  void aNamesakeThatIsNotYetListedDisplacesNoTopicInARecovery() {
    cluster.createTopic(TOPIC);
    rollback.lose(
        () -> {
          cluster.createTopic("raises-the-layout-version");
          createNamesakeWith("taken-back");
        });
    createNamesakeWith("live");
    TopicId live = cluster.describe(NAMESAKE).id();
    cluster.addBroker();
    cluster.addBroker();
    cluster.addBroker();
    cluster.awaitStatus(status -> !rollback.replicasFor(TOPIC).contains(rollback.witness));
    cluster.runFor(Duration.ofMinutes(1));
    List<SimBroker> lost = rollback.replicasFor(TOPIC).stream().limit(2).toList();
    lost.forEach(replica -> replica.machine().kill());
    rollback.witness.start();

    rollback.recover();

    assertThat(cluster.describe(NAMESAKE).id()).isEqualTo(live);
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(NAMESAKE, Start.EARLIEST)).containsExactly("live");
    assertThat(rollback.recordsOf(rollback.awaitTail())).containsExactly("taken-back");
  }

  @Test
  void theResendsOfATailThatBeganAfterARestartAreFound() {
    cluster.createTopic(TOPIC);
    send(0, "equal");
    rollback.lose(
        () -> {
          rollback.witness.restart();
          rollback.restored.restart();
          cluster.runFor(WHILE);
          send(1, "resent", "equal");
        });
    send(1, "resent");
    rollback.witness.start();

    OrphanedTail tail = rollback.awaitTail();

    assertThat(rollback.recordsOf(tail)).containsExactly("resent", "equal");
    assertThat(cluster.await(cluster.admin().findResent(tail, false))).containsExactly(tail.from());
  }

  private void createNamesakeWith(String value) {
    cluster.createTopic(NAMESAKE);
    cluster.publish(NAMESAKE, value);
  }

  private void send(long firstSequence, String... values) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", firstSequence));
    for (String value : values) {
      cluster.await(feed.send(TOPIC, "a", value));
    }
  }
}
