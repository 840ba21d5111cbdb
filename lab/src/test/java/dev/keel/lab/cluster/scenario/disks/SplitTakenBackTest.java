package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore would take a split out of the map, or out of its parent's log. That group waits for the
 * brokers that know better, and the split stays.
 */
class SplitTakenBackTest {
  private static final Duration WHILE = Duration.ofSeconds(2);

  private final SimCluster cluster = new SimCluster(new World(1), 7, 7, StorageSettings.TINY);
  private final Ring ring =
      cluster.awaitStatus(status -> status.underReplicated() == 0).view().map().ring();
  private final List<SimBroker> ofRoot =
      brokersOf(cluster.brokers().getFirst().savedMap().root().disks());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParentThatLacksTheSplitServesNothingUntilItHasItAgain(boolean allRestart) {
    Vnode parent = vnodeSharingWithRoot(1);
    SimBroker restored = without(brokersOf(parent.replicas()), ofRoot).getFirst();
    List<SimBroker> witnesses = witnessesOutside(parent);
    String topic = nameInUpperHalfOf(parent);

    takeBackASplit(parent, restored, witnesses);
    if (allRestart) {
      without(cluster.brokers(), witnesses).forEach(SimBroker::restart);
    }

    cluster.awaitFailure(cluster.admin().createTopic(topic, TopicSettings.DEFAULT));
    bringBack(witnesses);
    cluster.createTopic(topic);
    cluster.publish(topic, "a1");

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1");
    assertThat(cluster.await(cluster.admin().listTopics())).hasSize(1);
  }

  @Test
  void aSplitThatAMajorityOfTheRootLacksStaysOnTheRing() {
    Vnode parent = vnodeSharingWithRoot(2);
    List<SimBroker> ofParent = brokersOf(parent.replicas());
    SimBroker restored = ofParent.stream().filter(ofRoot::contains).findFirst().orElseThrow();
    List<SimBroker> witnesses =
        Stream.concat(
                without(ofParent, List.of(restored)).stream(),
                without(ofRoot, ofParent).stream().limit(1))
            .toList();
    String topic = nameInUpperHalfOf(parent);
    cluster.createTopic(topic);
    cluster.publish(topic, "a1");

    takeBackASplit(parent, restored, witnesses);
    bringBack(witnesses);

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void noOtherSplitTakesItsChildsId() {
    Vnode parent = vnodeSharingWithRoot(2);
    List<SimBroker> ofParent = brokersOf(parent.replicas());
    SimBroker restored = ofParent.stream().filter(ofRoot::contains).findFirst().orElseThrow();
    List<SimBroker> witnesses =
        Stream.concat(
                without(ofParent, List.of(restored)).stream(),
                without(ofRoot, ofParent).stream().limit(1))
            .toList();
    Vnode other =
        ring.vnodes().stream()
            .filter(vnode -> without(brokersOf(vnode.replicas()), witnesses).size() >= 2)
            .findFirst()
            .orElseThrow();
    String topic = nameInUpperHalfOf(parent);
    cluster.createTopic(topic);
    cluster.publish(topic, "a1");

    takeBackASplit(parent, restored, witnesses);
    cluster.awaitFailure(cluster.admin().splitVnode(ring, other.id()));
    bringBack(witnesses);

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1137, 1274, 1959})
  void aChildThatServesAgainWithoutTheRestoredReplicaKeepsItsCommits(int bystanderAwayMillis) {
    Vnode parent = vnodeSharingWithRoot(1);
    SimBroker restored = without(brokersOf(parent.replicas()), ofRoot).getFirst();
    SimBroker bystander = without(brokersOf(parent.replicas()), ofRoot).getLast();
    List<SimBroker> witnesses = witnessesOutside(parent);
    String topic = nameInUpperHalfOf(parent);
    takeBackASplit(parent, restored, witnesses);
    cluster.isolate(restored);
    bystander.machine().kill();
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMillis(bystanderAwayMillis));
    bystander.start();
    cluster.createTopic(topic);
    cluster.publish(topic, "a1");

    witnesses.forEach(broker -> broker.machine().kill());
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(5));
    bringBack(witnesses);

    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a1");
  }

  /** A majority of the root, and of the parent only the replica that they share. */
  private List<SimBroker> witnessesOutside(Vnode parent) {
    return Stream.concat(
            brokersOf(parent.replicas()).stream().filter(ofRoot::contains),
            without(ofRoot, brokersOf(parent.replicas())).stream().limit(2))
        .toList();
  }

  private void takeBackASplit(Vnode parent, SimBroker restored, List<SimBroker> witnesses) {
    List<SimBroker> bystanders = without(cluster.othersThan(restored), witnesses);
    bystanders.forEach(broker -> broker.machine().kill());
    cluster.runFor(WHILE);
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.await(cluster.admin().splitVnode(ring, parent.id()));
    cluster.runFor(WHILE);
    witnesses.forEach(broker -> broker.machine().kill());
    restored.machine().drive().restore(backup);
    restored.start();
    bystanders.forEach(SimBroker::start);
    cluster.runFor(WHILE.multipliedBy(2));
  }

  private void bringBack(List<SimBroker> witnesses) {
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(20));
  }

  private Vnode vnodeSharingWithRoot(int replicas) {
    return ring.vnodes().stream()
        .filter(
            vnode ->
                brokersOf(vnode.replicas()).stream().filter(ofRoot::contains).count() == replicas)
        .findFirst()
        .orElseThrow();
  }

  private String nameInUpperHalfOf(Vnode vnode) {
    long middle = Ring.middleOf(vnode.start(), ring.lastHashOf(vnode));
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "t" + i)
        .filter(name -> ring.ownerOf(name).equals(vnode.id()) && Ring.hashOf(name) >= middle)
        .findFirst()
        .orElseThrow();
  }

  private List<SimBroker> brokersOf(List<DiskId> disks) {
    return disks.stream().map(cluster::withDisk).toList();
  }

  private static List<SimBroker> without(List<SimBroker> brokers, List<SimBroker> others) {
    return brokers.stream().filter(broker -> !others.contains(broker)).toList();
  }
}
