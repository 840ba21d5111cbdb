package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.TOPIC;
import static dev.keel.lab.cluster.scenario.disks.LateRollback.WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A late rollback takes nothing back, unless its witness is given up. That disk may still return.
 */
class AfterALateRollbackTest {

  private final LateRollback rollback = new LateRollback(3);
  private final SimCluster cluster = rollback.cluster;

  AfterALateRollbackTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
  }

  @Test
  void withoutAnOperatorNoCreationAndNoDeletionIsTakenBack() {
    rollback.takeBack(
        () -> {
          createWith("d1");
          cluster.await(cluster.admin().deleteTopic(TOPIC));
        });
    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(TOPIC)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);

    rollback.witness.start();
    rollback.awaitRepair();

    assertThat(cluster.readValues("departures", Start.EARLIEST)).containsExactly("d1");
    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(TOPIC)).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
    assertThat(status().orphanedTails()).isEmpty();
  }

  @Test
  void theRecordsOfATopicWhoseCreationWasTakenBackAreListed() {
    takeBack(
        () -> {
          cluster.createTopic("departures");
          cluster.publish("departures", "d1");
        });

    assertThat(status().orphanedTails()).as("orphaned tails").isNotEmpty();
  }

  @Test
  void theyAreKeptThroughSplitsAndRestartsUntilTheyAreDiscarded() {
    rollback.loseAndCatch(() -> createWith("d1"), () -> createWith("d2"));
    cluster.await(cluster.admin().splitAllVnodes());
    cluster.brokers().forEach(SimBroker::restart);
    cluster.runFor(Duration.ofMinutes(1));

    OrphanedTail tail = status().orphanedTails().getFirst();
    assertThat(valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from()))))
        .containsExactly("d1");
    assertThat(cluster.await(cluster.admin().findResent(tail, false))).isEmpty();
    assertThat(cluster.readValues("departures", Start.EARLIEST)).containsExactly("d2");

    cluster.await(cluster.admin().discardOrphans(tail));
    rollback.witness.restart();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(status().orphanedTails()).isEmpty();
  }

  @Test
  void theyDoNotDisplaceATopicOfTheSameNameWhenTheVnodeIsRecovered() {
    rollback.loseAndCatch(
        () -> {
          cluster.createTopic("raises-the-layout-version");
          createWith("d1");
        },
        () -> createWith("d2"));
    cluster.addBroker();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    cluster.addBroker();
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(30));
    TopicId live = cluster.describe("departures").id();
    rollback.restored.machine().kill();
    rollback.bystander.machine().kill();
    rollback.recover();

    assertThat(cluster.describe("departures").id()).isEqualTo(live);
    assertThat(status().orphanedTails()).isNotEmpty();
  }

  @Test
  void aTopicWhoseRetentionWasTakenBackHasThreeReplicasAgain() {
    takeBack(
        () -> {
          for (int leaders = 0; leaders < 4; leaders++) {
            rollback.witness.restart();
            cluster.runFor(WHILE);
            cluster.publish(TOPIC, "a-expires");
            rollback.roll(TOPIC);
          }
          cluster.await(
              cluster
                  .admin()
                  .alterTopic(TOPIC, old -> old.withRetention(1_000, TopicSettings.UNLIMITED)));
          cluster.runFor(Duration.ofMinutes(1));
        });

    assertThat(status().underReplicated()).as("under-replicated").isZero();
  }

  @Test
  void aTopicWhoseDeletionWasTakenBackIsServedWithoutAnyOneBroker() {
    rollback.roll(TOPIC);
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    takeBack(
        () -> {
          cluster.await(cluster.admin().deleteTopic(TOPIC));
          cluster.runFor(WHILE);
        });

    rollback.witness.restart();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    rollback.restored.machine().kill();
    cluster.publish(TOPIC, "a3");

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void theRootGoesOnThoughAChangeOfItsMapWasTakenBack() {
    splitVnode();
    takeBack(this::splitVnode);

    assertThat(status().underReplicated()).as("under-replicated").isZero();
  }

  @Test
  void laterRecordsAreKeptThoughASplitWasTakenBack() {
    List<String> topics = List.of("t0", "t1", "t2", "t3");
    topics.forEach(cluster::createTopic);
    rollback.loseAndCatch(
        this::splitVnode, () -> topics.forEach(topic -> cluster.publish(topic, "a2")));

    for (String topic : topics) {
      assertThat(cluster.readValues(topic, Start.EARLIEST))
          .as("acknowledged")
          .containsExactly("a2");
    }
  }

  @Test
  void thatSplitCanBeMadeAgain() {
    List<String> topics = List.of("t0", "t1", "t2", "t3");
    topics.forEach(cluster::createTopic);
    rollback.loseAndCatch(
        this::splitVnode, () -> topics.forEach(topic -> cluster.publish(topic, "a2")));

    splitVnode();

    topics.forEach(
        topic -> assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a2"));
    assertThat(status().view().map().ring().vnodes()).hasSize(2);
  }

  @Test
  void aLongerRetentionKeepsRecordsThoughASplitWasTakenBack() {
    List<String> topics = List.of("t0", "t1", "t2", "t3");
    for (String topic : topics) {
      cluster.createTopic(topic, TopicSettings.DEFAULT.withRetention(180_000, 0));
      cluster.publish(topic, "a1");
      rollback.roll(topic);
    }
    takeBack(this::splitVnode);
    for (String topic : topics) {
      cluster.await(cluster.admin().alterTopic(topic, old -> old.withRetention(0, 0)));
    }

    cluster.runFor(Duration.ofMinutes(4));

    topics.forEach(
        topic -> assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1"));
  }

  private void createWith(String value) {
    cluster.createTopic("departures");
    cluster.publish("departures", value);
  }

  private void splitVnode() {
    Ring ring = status().view().map().ring();
    cluster.await(cluster.admin().splitVnode(ring, ring.ownerOf(TOPIC)));
    cluster.runFor(WHILE);
  }

  private void takeBack(Runnable firstHistory) {
    rollback.loseAndCatch(firstHistory, () -> cluster.publish(TOPIC, "a2"));
  }

  private ClusterStatus status() {
    return cluster.awaitStatus(ClusterStatus::isServing);
  }
}
