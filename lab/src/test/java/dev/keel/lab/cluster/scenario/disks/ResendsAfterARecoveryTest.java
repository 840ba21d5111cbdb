package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.ExpectedToFail;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late rollback leaves a tail, and its vnode is recovered before the tail is republished. */
class ResendsAfterARecoveryTest {
  private static final String TOPIC = "arrivals";
  private static final Duration WHILE = Duration.ofSeconds(3);

  /** Each history skips a random way ahead, and half of the time the lost one skips further. */
  private static final int SEEDS = 12;

  @ExpectedToFail(bug = 286, with = "the resent records", cases = 1)
  @ParameterizedTest(name = "recovered: {0}")
  @ValueSource(booleans = {true, false})
  void theResendsAreFoundWhicheverHistorySkippedFurther(boolean recovered) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var cluster = new SimCluster(new World(seed), 3, 1, StorageSettings.TINY);
      cluster.createTopic(TOPIC);
      SimBroker witness = cluster.leaderFor(TOPIC);
      takeBackARecordAndResendIt(cluster, witness);
      awaitTail(cluster);
      if (recovered) {
        recoverFrom(cluster, witness);
      }

      OrphanedTail tail = awaitTail(cluster);

      assertThat(cluster.await(cluster.admin().findResent(tail)))
          .as("the resent records, at seed %d", seed)
          .containsExactly(tail.from());
    }
  }

  private static void takeBackARecordAndResendIt(SimCluster cluster, SimBroker witness) {
    SimBroker restored = cluster.othersThan(witness).getFirst();
    SimBroker bystander = cluster.othersThan(witness).getLast();
    send(cluster, 0, "kept");
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    witness.restart();
    restored.restart();
    cluster.runFor(WHILE);
    send(cluster, 1, "resent");
    witness.machine().kill();
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
    send(cluster, 1, "resent");
    witness.start();
  }

  private static void send(SimCluster cluster, long sequence, String value) {
    Producer feed = cluster.client().producer(ProducerOptions.DEFAULT.named("feed", sequence));
    cluster.await(feed.send(TOPIC, "a", value));
  }

  private static void recoverFrom(SimCluster cluster, SimBroker survivor) {
    cluster.runFor(WHILE);
    cluster.othersThan(survivor).forEach(lost -> lost.machine().wipe());
    cluster.othersThan(survivor).forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    ClusterStatus status =
        cluster.awaitStatus(each -> !each.view().vnodesWithoutMajority().isEmpty());
    VnodeId vnode = status.view().vnodesWithoutMajority().getFirst();
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  private static OrphanedTail awaitTail(SimCluster cluster) {
    return cluster
        .awaitStatus(status -> !status.orphanedTails().isEmpty())
        .orphanedTails()
        .getFirst();
  }
}
