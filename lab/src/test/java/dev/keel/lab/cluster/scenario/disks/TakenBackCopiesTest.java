package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.harness.SimCluster.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The witness of a late rollback has copies of segments that the live history never opened. */
class TakenBackCopiesTest {
  private static final String TOPIC = "arrivals";
  private static final String NAMESAKE = "departures";
  private static final Duration WHILE = Duration.ofSeconds(3);

  private final SimCluster cluster = new SimCluster(new World(3), 3, 1, StorageSettings.TINY);
  private final SimBroker witness = cluster.leaderFor(TOPIC);
  private final SimBroker restored = cluster.othersThan(witness).getFirst();
  private final SimBroker bystander = cluster.othersThan(witness).getLast();

  @Test
  void aNamesakeThatIsNotYetListedDisplacesNoTopicInARecovery() {
    cluster.createTopic(TOPIC);
    takeBack(
        () -> {
          cluster.createTopic("raises-the-layout-version");
          createNamesakeWith("taken-back");
        });
    createNamesakeWith("live");
    TopicId live = cluster.describe(NAMESAKE).id();
    cluster.addBroker();
    cluster.addBroker();
    cluster.addBroker();
    cluster.awaitStatus(status -> !replicas().contains(witness));
    cluster.runFor(Duration.ofMinutes(1));
    List<SimBroker> lost = replicas().stream().limit(2).toList();
    lost.forEach(replica -> replica.machine().kill());
    witness.start();

    recover();

    assertThat(cluster.describe(NAMESAKE).id()).isEqualTo(live);
    cluster.acceptPossibleGaps();
    assertThat(cluster.readValues(NAMESAKE, Start.EARLIEST)).containsExactly("live");
    assertThat(recordsOf(awaitTail())).containsExactly("taken-back");
  }

  @Test
  void theResendsOfATailThatBeganAfterARestartAreFound() {
    cluster.createTopic(TOPIC);
    send(0, "equal");
    takeBack(
        () -> {
          witness.restart();
          restored.restart();
          cluster.runFor(WHILE);
          send(1, "resent", "equal");
        });
    send(1, "resent");
    witness.start();

    OrphanedTail tail = awaitTail();

    assertThat(recordsOf(tail)).containsExactly("resent", "equal");
    assertThat(cluster.await(cluster.admin().findResent(tail))).containsExactly(tail.from());
  }

  private void takeBack(Runnable firstHistory) {
    bystander.machine().kill();
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    firstHistory.run();
    witness.machine().kill();
    restored.machine().drive().restore(backup);
    restored.start();
    bystander.start();
    cluster.runFor(WHILE);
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

  private List<SimBroker> replicas() {
    var map = cluster.await(cluster.admin().freshView()).map();
    return map.replicasOf(map.ring().ownerOf(TOPIC)).stream().map(cluster::withDisk).toList();
  }

  private void recover() {
    ClusterStatus status =
        cluster.awaitStatus(each -> !each.view().vnodesWithoutMajority().isEmpty());
    VnodeId vnode = status.view().vnodesWithoutMajority().getFirst();
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  private OrphanedTail awaitTail() {
    return cluster
        .awaitStatus(status -> !status.orphanedTails().isEmpty())
        .orphanedTails()
        .getFirst();
  }

  private List<String> recordsOf(OrphanedTail tail) {
    return valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from())));
  }
}
