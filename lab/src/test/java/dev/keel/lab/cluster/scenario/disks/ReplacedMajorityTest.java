package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Two brokers of three are suspended with their clocks, and wake out of reach of the third. They
 * cannot tell whether an operator has replaced them meanwhile.
 */
class ReplacedMajorityTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.SMALL);
  private final RawClient producer;
  private final Segment segment;
  private final List<SimBroker> suspended;
  private final List<Machine> others = new ArrayList<>();

  ReplacedMajorityTest() {
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    segment = cluster.describe(TOPIC).ranges().getFirst();
    producer = new RawClient(cluster);
    cluster.await(producer.produce(segment, 0, 1, "a2"));
    var replicas = segment.placement().replicas().stream().map(cluster::withDisk).toList();
    suspended = replicas.subList(0, 2);
    others.add(replicas.getLast().machine());
    suspended.forEach(broker -> broker.machine().pause());
    suspended.forEach(broker -> broker.machine().clock().runAt(0));
    cluster.acceptPossibleGaps();
  }

  @Test
  void ifNobodyHasTheyMustServe() {
    cluster.runFor(ofSeconds(60));

    assertThat(wakeAndProduce("a3")).isCompleted();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void whatTheyAcknowledgeOnceReplacedIsReadableAmongThemUnderTheOldId() {
    replaceThem();
    wakeOutOfReach();

    cluster.await(producer.produce(suspended.getFirst(), segment, 1, 2, "a3"));

    var theirs = clientOfTheirs();
    var reader = cluster.await(theirs.read(TOPIC, Start.EARLIEST));
    assertThat(SimCluster.valuesOf(cluster.await(reader.poll(10, ofSeconds(5))).records()))
        .containsExactly("a1", "a2", "a3");
    assertThat(cluster.await(theirs.clusterAdmin().view()).map().id())
        .isNotEqualTo(cluster.await(cluster.admin().freshView()).map().id());
  }

  @Test
  void aClientThatHasSeenTheRecoveryIsNeverServedByThem() {
    replaceThem();
    wakeOutOfReach();
    others.forEach(Machine::kill);
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.awaitFailure(cluster.admin().freshView()).code())
        .isEqualTo(ErrorCode.WRONG_CLUSTER);
    assertThat(cluster.awaitFailure(cluster.client().producer().send(TOPIC, "a", "a3")))
        .matches(Failure::isRefusal, "is a refusal");
  }

  @Test
  void theirClientFollowsTheRecoveryOnceTheyMeetIt() {
    replaceThem();
    wakeOutOfReach();
    Producer theirs = clientOfTheirs().producer();
    cluster.await(theirs.send(TOPIC, "a", "a3"));

    heal();
    cluster.await(theirs.send(TOPIC, "a", "a5"));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a4", "a5");
  }

  @Test
  void aTopicThatTheyCreatedIsListedAsOrphanedTails() {
    replaceThem();
    wakeOutOfReach();
    var theirs = clientOfTheirs();
    cluster.await(theirs.clusterAdmin().createTopic("berths", TopicSettings.DEFAULT));
    cluster.await(theirs.producer().send("berths", "b", "b1"));

    heal();
    suspended.forEach(SimBroker::restart);

    var tails =
        cluster.awaitAnswer(() -> cluster.admin().listOrphans("berths"), found -> !found.isEmpty());
    assertThat(
            SimCluster.valuesOf(
                cluster.await(
                    cluster.admin().readOrphans(tails.getFirst(), tails.getFirst().from()))))
        .containsExactly("b1");
  }

  @Test
  void whatTheyTookIsListedAsAnOrphanedTail() {
    replaceThem();

    var unused = wakeAndProduce("a3");

    var status = cluster.awaitStatus(now -> !now.orphanedTails().isEmpty());
    var orphans = cluster.await(cluster.admin().readOrphans(status.orphanedTails().getFirst(), 2));
    assertThat(SimCluster.valuesOf(orphans)).containsExactly("a3");
  }

  private void replaceThem() {
    for (SimBroker gone : suspended) {
      var standIn = new OtherHost(cluster, "new-" + gone, gone.id(), cluster.seeds());
      standIn.start();
      others.add(standIn.machine);
    }
    cluster.runFor(ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    cluster.runFor(ofSeconds(25));
    var vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf(TOPIC);
    var recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
    cluster.publish(TOPIC, "a4");
  }

  private InternalClient clientOfTheirs() {
    SimClient client = cluster.newClient();
    cluster.world().partition(List.of(client.machine()), others);
    return client.keel();
  }

  private void heal() {
    cluster.world().heal();
    cluster.runFor(ofSeconds(15));
  }

  private void wakeOutOfReach() {
    cluster.world().partition(suspended.stream().map(SimBroker::machine).toList(), others);
    suspended.forEach(broker -> broker.machine().clock().runAt(1));
    suspended.forEach(broker -> broker.machine().resume());
  }

  private CompletableFuture<?> wakeAndProduce(String value) {
    wakeOutOfReach();
    var answer = producer.produce(suspended.getFirst(), segment, 1, 2, value);
    cluster.runFor(ofSeconds(5));
    heal();
    return answer;
  }
}
