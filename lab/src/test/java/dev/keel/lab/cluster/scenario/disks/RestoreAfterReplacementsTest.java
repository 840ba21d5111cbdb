package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker is missed in a restore, and has no watermarks of the disks that are put back. */
class RestoreAfterReplacementsTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();
  private final Backup backup;

  RestoreAfterReplacementsTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
    backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterBrokerStops(boolean epochHasPassedIts) {
    three.subList(0, 2).forEach(this::replaceDisk);
    SimBroker missed = addBroker();
    missed.machine().kill();
    restore();
    if (epochHasPassedIts) {
      passTheEpochOf(missed);
    }

    missed.start();

    assertThatTheRestoredServeWithout(missed);
    assertThat(missed.whyStopped().orElseThrow()).contains("restored from a backup");
  }

  @Test
  void soDoesAReplacementDisk() {
    three.subList(0, 2).forEach(this::replaceDisk);
    SimBroker missed = three.getFirst();
    missed.allowToStop();
    missed.machine().kill();
    cluster.othersThan(missed).forEach(backup::putBack);

    three.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(10));

    assertThat(missed.whyStopped().orElseThrow()).contains("restored from a backup");
    assertThat(three).allMatch(broker -> broker.timesQuarantined() == 0);
  }

  @Test
  void oneThatWasNeverStoppedStaysOut() {
    three.subList(0, 2).forEach(this::replaceDisk);
    SimBroker missed = addBroker();

    restore();
    passTheEpochOf(missed);

    assertThatTheRestoredServeWithout(missed);
  }

  /** If it starts first, its emptied peers let it pass its check. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAMoveToNewMachines(boolean startsFirst) {
    List<SimBroker> moved = moveToNewMachinesAndStop();
    SimBroker missed = moved.getFirst();
    moved.subList(1, 3).forEach(broker -> broker.machine().wipe());

    if (startsFirst) {
      moved.forEach(SimBroker::start);
      cluster.runFor(ofSeconds(5));
      restore();
    } else {
      restore();
      moved.subList(1, 3).forEach(SimBroker::start);
      cluster.runFor(ofSeconds(5));
      missed.start();
    }

    assertThatTheRestoredServeWithout(missed);
    assertThat(startsFirst || missed.whyStopped().isPresent()).isTrue();
  }

  @Test
  void theRestoredServeOnThoughAllTheNewMachinesAreMissed() {
    List<SimBroker> moved = moveToNewMachinesAndStop();
    restore();

    moved.forEach(SimBroker::start);

    assertThatTheRestoredServeWithout(moved.getFirst());
  }

  @Test
  void oneThatMeetsOnlyEmptiedPeersStopsToo() {
    List<SimBroker> moved = moveToNewMachinesAndStop();
    moved.subList(1, 3).forEach(broker -> broker.machine().wipe());
    restore();

    moved.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(30));

    assertThat(moved.getFirst().whyStopped()).as("why the missed broker stopped").isPresent();
  }

  @Test
  void aLaterBrokerStopsThoughTheRestoredHaveRecoveredTheirRoot() {
    three.subList(0, 2).forEach(this::replaceDisk);
    SimBroker missed = addBroker();
    missed.machine().kill();
    restore();
    three.subList(0, 2).forEach(broker -> broker.machine().wipe());
    three.subList(0, 2).forEach(SimBroker::start);
    cluster.runFor(ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    cluster.runFor(ofSeconds(20));

    missed.start();
    cluster.runFor(ofSeconds(30));

    assertThat(missed.whyStopped()).as("why the missed broker stopped").isPresent();
  }

  /** The three emptied ones make a majority of seven with it, and hand its map to the copies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCopiesSurviveThoughTheLaterBrokersStartFirst(boolean oneIsMissed) {
    List<SimBroker> later = List.of(addBroker(), addBroker(), addBroker(), addBroker());
    cluster.brokers().forEach(broker -> broker.machine().kill());
    later.subList(oneIsMissed ? 1 : 0, 4).forEach(broker -> broker.machine().wipe());

    later.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));
    backup.restore();
    cluster.runFor(ofSeconds(20));

    assertThat(three).as("copies set aside").noneMatch(broker -> broker.timesQuarantined() > 0);
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  /** Its epoch is far ahead, since two brokers once started without the third. */
  @Test
  void aMissedBrokerDoesNotMakeALaterRemovalLookOld() {
    SimBroker missed = three.getLast();
    missed.allowToStop();
    three.forEach(broker -> broker.machine().kill());
    three.subList(1, 3).forEach(SimBroker::start);
    cluster.runFor(ofSeconds(5));
    three.subList(0, 2).forEach(backup::putBack);
    missed.restart();
    cluster.runFor(ofSeconds(3));
    three.subList(0, 2).forEach(SimBroker::start);
    cluster.runUntil(() -> missed.whyStopped().isPresent());
    backup.putBack(missed);
    missed.start();
    cluster.runFor(ofSeconds(10));
    addBroker();

    SimBroker removed = three.getFirst();
    cluster.await(cluster.newClient().keel().clusterAdmin().drains().remove(removed.toString()));
    cluster.runFor(ofSeconds(60));

    assertThat(removed.isOnTheRosterOf(missed)).isFalse();
  }

  @Test
  void norIfItFindsThatBrokersDiskSound() {
    List.of(addBroker(), addBroker()).forEach(SimBroker::allowToStop);
    Backup ofFive = Backup.of(cluster);
    SimBroker removed = three.getFirst();
    SimBroker missed = three.getLast();
    missed.allowToStop();
    cluster.brokers().forEach(ofFive::putBack);
    cluster.othersThan(removed).forEach(SimBroker::start);
    cluster.runFor(ofSeconds(5));
    cluster.othersThan(missed).forEach(ofFive::putBack);
    missed.restart();
    removed.start();
    cluster.runFor(ofSeconds(3));
    cluster.othersThan(missed).stream().skip(1).forEach(SimBroker::start);
    cluster.runUntil(() -> missed.whyStopped().isPresent());
    ofFive.putBack(missed);
    missed.start();
    cluster.runFor(ofSeconds(20));

    cluster.await(cluster.newClient().keel().clusterAdmin().drains().remove(removed.toString()));
    cluster.runFor(ofSeconds(60));

    assertThat(removed.isOnTheRosterOf(missed)).isFalse();
  }

  /** The copies ask it, since it is on their roster. */
  @Test
  void soTheyDoThoughOneOfThemWasNotPutBack() {
    List<SimBroker> later = List.of(addBroker(), addBroker(), addBroker());
    SimBroker missed = three.getFirst();
    three.forEach(SimBroker::allowToStop);
    cluster.brokers().forEach(broker -> broker.machine().kill());
    later.forEach(broker -> broker.machine().wipe());
    three.subList(1, 3).forEach(backup::putBack);

    missed.start();
    later.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));
    for (SimBroker copy : three.subList(1, 3)) {
      copy.start();
      cluster.runFor(ofSeconds(10));
    }

    assertThat(three).as("copies set aside").noneMatch(broker -> broker.timesQuarantined() > 0);
    assertThat(missed.whyStopped().orElseThrow()).contains("restored from a backup");
    assertThat(three.subList(1, 3))
        .allMatch(copy -> copy.machine().isRunning() && copy.whyStopped().isEmpty(), "runs")
        .allMatch(copy -> copy.whyNotReady().isPresent(), "waits");
    cluster.brokers().forEach(broker -> broker.machine().kill());
    backup.putBack(missed);
    three.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1");
  }

  /** They would bring its tokens along, and ignore the restored cluster's maps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedBrokersThatTookAMissedOnesMapStopWithIt(boolean epochHasPassedTheirs) {
    List<SimBroker> later = List.of(addBroker(), addBroker(), addBroker(), addBroker());
    cluster.brokers().forEach(broker -> broker.machine().kill());
    later.subList(1, 4).forEach(broker -> broker.machine().wipe());
    later.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));

    if (epochHasPassedTheirs) {
      later.forEach(cluster::isolate);
    }
    restore();
    if (epochHasPassedTheirs) {
      passTheEpochOf(later.getFirst());
      cluster.world().heal();
    }

    later.forEach(this::assertThatTheRestoredServeWithout);
    assertThat(later).allMatch(broker -> broker.whyStopped().isPresent());
  }

  private List<SimBroker> moveToNewMachinesAndStop() {
    List<SimBroker> moved = List.of(addBroker(), addBroker(), addBroker());
    three.forEach(old -> cluster.await(cluster.admin().drains().remove(old.toString())));
    cluster.runFor(ofSeconds(60));
    assertThat(moved.getFirst().savedMap().roster()).hasSize(3);
    cluster.brokers().forEach(broker -> broker.machine().kill());
    return moved;
  }

  private void replaceDisk(SimBroker broker) {
    broker.machine().wipe();
    broker.start();
    cluster.runFor(ofSeconds(20));
  }

  private SimBroker addBroker() {
    SimBroker broker = cluster.addBroker();
    broker.allowToStop();
    cluster.runFor(ofSeconds(10));
    assertThat(broker.isOnTheRosterOf(three.getLast())).isTrue();
    return broker;
  }

  private void passTheEpochOf(SimBroker missed) {
    long epoch = missed.savedMap().epoch();
    for (int i = 0; i < 10 && three.getLast().savedMap().epoch() <= epoch; i++) {
      addBroker();
    }
    assertThat(three.getLast().savedMap().epoch()).isGreaterThan(epoch);
  }

  private void restore() {
    backup.restore();
    cluster.runFor(ofSeconds(10));
    cluster.await(cluster.newClient().keel().producer().send("arrivals", "a", "a2"));
  }

  private void assertThatTheRestoredServeWithout(SimBroker missed) {
    cluster.runFor(ofSeconds(15));
    assertThat(three)
        .noneMatch(broker -> broker.timesQuarantined() > 0 || missed.isOnTheRosterOf(broker));
    var reader = cluster.await(cluster.newClient().keel().read("arrivals", Start.EARLIEST));
    assertThat(SimCluster.valuesOf(cluster.await(reader.poll(1, ofSeconds(5))).records()))
        .startsWith("a1");
  }
}
