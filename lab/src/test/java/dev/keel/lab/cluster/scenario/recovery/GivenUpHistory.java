package dev.keel.lab.cluster.scenario.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.VnodeRecoveries;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Five brokers and one vnode. Three act while two are down, and a recovery then gives up what they
 * did.
 */
public final class GivenUpHistory {
  public static final String TOPIC = "arrivals";
  public static final Duration WHILE = Duration.ofSeconds(3);

  public final SimCluster cluster;
  private List<SimBroker> witnesses = List.of();

  public GivenUpHistory(int seed) {
    cluster = new SimCluster(new World(seed), 5, 1, StorageSettings.TINY);
    cluster.acceptPossibleGaps();
  }

  /** Its first segment has a copy on a broker that will be down, and so outlives the recovery. */
  public void createTopic() {
    cluster.createTopic(TOPIC);
    rollUntil(holders -> holders.contains(replicas().getLast()));
  }

  /** Afterwards only the two brokers that it returns know of that history, and they are down. */
  public List<SimBroker> takeBack(Runnable history) {
    List<SimBroker> replicas = replicas();
    List<SimBroker> others = running().stream().filter(each -> !replicas.contains(each)).toList();
    List<SimBroker> bystanders = List.of(replicas.getLast(), others.getLast());
    witnesses = List.of(replicas.get(1), others.getFirst());
    for (SimBroker bystander : bystanders) {
      bystander.stop();
      cluster.runFor(WHILE);
      cluster.await(cluster.admin().listTopics()).forEach(topic -> roll());
    }
    history.run();
    cluster.runFor(Duration.ofMillis(200));
    witnesses.forEach(broker -> broker.machine().kill());
    replicas.getFirst().machine().wipe();
    replicas.getFirst().start();
    bystanders.forEach(SimBroker::start);
    recover();
    return witnesses;
  }

  /** The witnesses join anew, and have time to audit their copies. */
  public void bringBackWitnesses() {
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  /** Recovers the vnode, and first the root if that has no majority either. */
  public void recover() {
    cluster.runFor(Duration.ofSeconds(20));
    if (cluster.awaitStatus(any -> true).root() == null) {
      cluster.await(cluster.admin().recoverRoot(true));
    }
    VnodeId vnode = cluster.await(cluster.admin().freshView()).map().ring().ownerOf(TOPIC);
    cluster.awaitAnswer(
        cluster.admin()::freshView, view -> view.vnodesWithoutMajority().contains(vnode));
    cluster.runFor(WHILE);
    VnodeRecoveries recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
  }

  /** One readable tail of those that begin alike, in the order of their positions. */
  public List<OrphanedTail> tails() {
    Set<Long> beginnings = new HashSet<>();
    return readableTailsIn(cluster.awaitStatus(status -> !readableTailsIn(status).isEmpty()))
        .stream()
        .filter(tail -> beginnings.add(tail.beginning()))
        .sorted(Comparator.comparingLong(OrphanedTail::from))
        .toList();
  }

  public List<String> orphanedRecords() {
    return tails().stream()
        .flatMap(
            tail ->
                SimCluster.valuesOf(cluster.await(cluster.admin().readOrphans(tail, tail.from())))
                    .stream())
        .toList();
  }

  public void roll() {
    var segment = cluster.describe(TOPIC).ranges().getFirst().id();
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(TOPIC), new TopicRequest.Roll(new TopicName(TOPIC), segment)));
  }

  public void rollUntil(Predicate<List<SimBroker>> test) {
    for (int rolls = 0;
        !test.test(brokersOf(cluster.describe(TOPIC).ranges().getFirst().placement().replicas()));
        rolls++) {
      assertThat(rolls).as("rolls for a placement").isLessThan(100);
      roll();
    }
  }

  /** Those of the vnode. */
  public List<SimBroker> replicas() {
    ClusterMap map = cluster.await(cluster.admin().freshView()).map();
    return brokersOf(map.replicasOf(map.ring().ownerOf(TOPIC)));
  }

  private static List<OrphanedTail> readableTailsIn(ClusterStatus status) {
    return status.orphanedTails().stream()
        .filter(tail -> status.view().isUp(tail.holder()))
        .toList();
  }

  private List<SimBroker> brokersOf(List<DiskId> disks) {
    return disks.stream().map(cluster::withDisk).toList();
  }

  public List<SimBroker> running() {
    return cluster.brokers().stream().filter(broker -> broker.machine().isRunning()).toList();
  }
}
