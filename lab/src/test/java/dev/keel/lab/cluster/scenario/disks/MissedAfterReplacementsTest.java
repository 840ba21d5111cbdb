package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that never saw some of the restored disks are not stopped for the restore. */
class MissedAfterReplacementsTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();
  private final Backup backup;

  MissedAfterReplacementsTest() {
    cluster.acceptPossibleGaps();
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void noCopyTakesTheirMap(int pauseSeconds) {
    replaceDisks(1);
    List<SimBroker> missed = addBrokers(2, 30);

    restore(backup::putBack, pauseSeconds);

    assertThatTheRestoredServeWithout(missed);
  }

  /** Until the vnode is recovered too, the later map has replicas on the restored disks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterARecoveryOfTheRoot(boolean vnodeToo) {
    recover(vnodeToo);
    List<SimBroker> missed = addBrokers(1, 30);

    restore(backup::putBack, 0);
    cluster.connectAfresh();

    assertThatTheRestoredServeWithout(missed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theyStopIfTheyMeetARootFromBeforeARecovery(int count) {
    recover(true);
    List<SimBroker> missed = addBrokers(count, 30);
    missed.forEach(cluster::isolate);
    restore(backup::putBack, 0);
    cluster.runFor(ofSeconds(10));

    cluster.world().heal();
    cluster.connectAfresh();

    assertThatTheRestoredServeWithout(missed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDeclaredCopyOfABrokerThatWasDownWhenTheyJoinedTakesNoMap(int count) {
    List<SimBroker> missed = joinWhileTheFirstIsDown(count);

    restore(declared(backup::putBack), 6);

    assertThatTheRestoredServeWithout(missed);
  }

  /** The later two cannot tell this from the start of an undeclared snapshot. */
  @Test
  void butWithNoRestoreThatBrokerMakesAMajorityWithThem() {
    List<SimBroker> later = joinWhileTheFirstIsDown(2);
    three.subList(1, 3).forEach(broker -> broker.machine().kill());

    three.getFirst().start();
    cluster.runFor(ofSeconds(6));

    assertThat(later).allMatch(broker -> broker.isOnTheRosterOf(three.getFirst()));
  }

  private List<SimBroker> joinWhileTheFirstIsDown(int count) {
    three.getFirst().machine().kill();
    return addBrokers(count, 8);
  }

  private static Consumer<SimBroker> declared(Consumer<SimBroker> putBack) {
    return putBack.andThen(broker -> Backup.declare(broker, "friday"));
  }

  private void replaceDisks(int count) {
    three.subList(0, count).forEach(broker -> broker.machine().wipe());
    three.subList(0, count).forEach(SimBroker::start);
    cluster.runFor(ofSeconds(20));
  }

  private void recover(boolean vnodeToo) {
    replaceDisks(2);
    cluster.await(cluster.admin().recoverRoot(true));
    cluster.runFor(ofSeconds(25));
    if (vnodeToo) {
      var vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf(TOPIC);
      var recoveries = cluster.admin().vnodeRecoveries();
      cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
      cluster.awaitStatus(status -> status.underReplicated() == 0);
    }
  }

  private List<SimBroker> addBrokers(int count, int seconds) {
    List<SimBroker> later = Stream.generate(cluster::addBroker).limit(count).toList();
    later.forEach(SimBroker::allowToStop);
    cluster.runFor(ofSeconds(seconds));
    assertThat(later).allMatch(broker -> broker.isOnTheRosterOf(three.getLast()), "has joined");
    return later;
  }

  /** The copy that they never saw starts first. */
  private void restore(Consumer<SimBroker> putBack, int pauseSeconds) {
    three.forEach(putBack);
    three.getFirst().start();
    cluster.runFor(ofSeconds(pauseSeconds));
    three.subList(1, 3).forEach(SimBroker::start);
  }

  private void assertThatTheRestoredServeWithout(List<SimBroker> missed) {
    cluster.runFor(ofSeconds(30));
    assertThat(three)
        .noneMatch(copy -> missed.getFirst().isOnTheRosterOf(copy), "has the later map")
        .allMatch(copy -> copy.whyNotReady().isEmpty(), "is ready");
    assertThat(missed).allMatch(broker -> broker.whyStopped().isPresent(), "has stopped");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }
}
