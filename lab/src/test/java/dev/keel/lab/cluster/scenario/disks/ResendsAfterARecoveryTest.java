package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late rollback leaves a tail, and its vnode is recovered before the tail is republished. */
class ResendsAfterARecoveryTest {
  /** Each history skips a random way ahead, and half of the time the lost one skips further. */
  private static final int SEEDS = 12;

  @ParameterizedTest(name = "recovered: {0}")
  @ValueSource(booleans = {true, false})
  void theResendsAreFoundWhicheverHistorySkippedFurther(boolean recovered) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var rollback = new LateRollback(seed);
      SimCluster cluster = rollback.cluster;
      cluster.createTopic(TOPIC);
      takeBackARecordAndResendIt(rollback);
      rollback.awaitTail();
      if (recovered) {
        recoverFromTheWitness(rollback);
      }

      OrphanedTail tail = rollback.awaitTail();

      assertThat(cluster.await(cluster.admin().findResent(tail, false)))
          .as("the resent records, at seed %d", seed)
          .containsExactly(tail.from());
    }
  }

  private static void takeBackARecordAndResendIt(LateRollback rollback) {
    SimCluster cluster = rollback.cluster;
    send(cluster, 0, "kept");
    rollback.takeBack(
        () -> {
          rollback.witness.restart();
          rollback.restored.restart();
          cluster.runFor(WHILE);
          send(cluster, 1, "resent");
        });
    send(cluster, 1, "resent");
    rollback.witness.start();
  }

  private static void send(SimCluster cluster, long sequence, String value) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", sequence));
    cluster.await(feed.send(TOPIC, "a", value));
  }

  private static void recoverFromTheWitness(LateRollback rollback) {
    SimCluster cluster = rollback.cluster;
    cluster.runFor(WHILE);
    cluster.othersThan(rollback.witness).forEach(lost -> lost.machine().wipe());
    cluster.othersThan(rollback.witness).forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    rollback.recover();
  }
}
