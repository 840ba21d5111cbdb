package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two volumes of three go missing, and the cluster is recovered with empty stand-ins. Then the
 * volumes are back, or copies of them from an earlier backup.
 */
class OldVolumesAfterARecoveryTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();
  private final List<SimBroker> two = three.subList(0, 2);
  private final SimBroker survivor = three.getLast();
  private final Backup backup;
  private final List<Drive.Copy> oldVolumes;
  private final List<Drive.Copy> standIns;

  OldVolumesAfterARecoveryTest() {
    three.forEach(SimBroker::allowToStop);
    cluster.acceptPossibleGaps();
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(5));
    cluster.publish(TOPIC, "a2");
    cluster.runFor(ofSeconds(2));
    oldVolumes = unmount();
    two.forEach(broker -> broker.machine().wipe());
    two.forEach(SimBroker::start);
    recover();
    cluster.publish(TOPIC, "a3");
    cluster.runFor(ofSeconds(2));
    standIns = unmount();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyWaitAndTheSurvivorStays(boolean survivorRestarts) {
    if (survivorRestarts) {
      survivor.restart();
    }

    startOn(oldVolumes);

    assertThat(survivor.whyStopped()).isEmpty();
    assertThat(two).allMatch(broker -> broker.whyNotReady().isPresent(), "waits");
    assertThatNothingIsAcknowledged();
    assertThatTheStandInsBringAllBack();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStopIfTheyMeetTheSurvivorLater(boolean survivorRestarts) {
    cluster.isolate(survivor);
    startOn(oldVolumes);

    if (survivorRestarts) {
      survivor.restart();
    }
    cluster.world().heal();
    cluster.runFor(ofSeconds(5));

    assertThat(survivor.whyStopped()).isEmpty();
    assertThat(two).allMatch(broker -> hasStoppedWith(broker, "A recovery has given up"));
    assertThatTheStandInsBringAllBack();
  }

  @Test
  void oneJoinsAnewOnceTheOtherStandInIsBack() {
    survivor.restart();
    startOn(oldVolumes);

    two.getLast().machine().drive().restore(standIns.getLast());
    two.getLast().start();
    cluster.runFor(ofSeconds(30));

    assertThat(three).allMatch(broker -> broker.whyNotReady().isEmpty(), "is ready");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }

  @Test
  void theyServeIfTheSurvivorIsEmptied() {
    startOn(oldVolumes);

    three.forEach(broker -> broker.machine().kill());
    survivor.machine().wipe();
    three.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(20));

    var reader = cluster.await(cluster.newClient().keel().read(TOPIC, Start.EARLIEST));
    var page = cluster.await(reader.poll(10, ofSeconds(5)));
    assertThat(SimCluster.valuesOf(page.records())).containsExactly("a1", "a2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorThatARestoreMissedStops(boolean copiesAreCurrent) {
    survivor.restart();
    for (int i = 0; i < two.size(); i++) {
      if (copiesAreCurrent) {
        two.get(i).machine().drive().restore(oldVolumes.get(i));
        // Nothing else tells them from the old volumes themselves.
        Backup.declare(two.get(i), "friday");
      } else {
        backup.putBack(two.get(i));
      }
    }

    two.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));

    assertThat(survivor.whyStopped().orElseThrow()).contains("restored from a backup");
    assertThat(two).allMatch(broker -> broker.whyStopped().isEmpty(), "runs");
  }

  /** It never saw the old disks, so it cannot tell them from copies. */
  @Test
  void aStandInThatARestoreMissedStops() {
    var missed = new OtherHost(cluster, "elsewhere", two.getFirst().id(), cluster.seeds());
    missed.machine.drive().restore(standIns.getFirst());
    backup.restore();
    cluster.connectAfresh();
    cluster.runFor(ofSeconds(10));

    missed.start();
    cluster.runFor(ofSeconds(30));

    assertThat(missed.whyStopped).isNotEmpty();
    assertThat(three).allMatch(broker -> broker.whyStopped().isEmpty(), "runs");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  /** No disk of its roster seems restored. It holds a replica that the survivor will need. */
  @Test
  void butOneThatOnlyMeetsTheOldVolumesStays() {
    survivor.machine().kill();
    startOn(oldVolumes);
    var standIn = new OtherHost(cluster, "elsewhere", two.getFirst().id(), cluster.seeds());
    standIn.machine.drive().restore(standIns.getFirst());

    standIn.start();
    cluster.runFor(ofSeconds(30));

    assertThat(standIn.whyStopped).isEmpty();
  }

  private void recover() {
    cluster.runFor(ofSeconds(20));
    cluster.await(cluster.admin().recoverRoot(true));
    cluster.runFor(ofSeconds(25));
    var vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf(TOPIC);
    var recoveries = cluster.admin().vnodeRecoveries();
    cluster.await(recoveries.carryOut(cluster.await(recoveries.plan(vnode))));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private List<Drive.Copy> unmount() {
    two.forEach(broker -> broker.machine().kill());
    return two.stream().map(broker -> broker.machine().drive().copy()).toList();
  }

  private void startOn(List<Drive.Copy> volumes) {
    for (int i = 0; i < two.size(); i++) {
      two.get(i).machine().drive().restore(volumes.get(i));
    }
    two.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(15));
  }

  private static boolean hasStoppedWith(SimBroker broker, String words) {
    return broker.whyStopped().filter(why -> why.contains(words)).isPresent();
  }

  private void assertThatNothingIsAcknowledged() {
    var client = cluster.newClient(List.of(two.getFirst().address()));
    var send = client.keel().producer().send(TOPIC, "a", "a4");
    cluster.runFor(ofSeconds(10));
    assertThat(send.state()).isNotEqualTo(Future.State.SUCCESS);
    client.machine().kill();
  }

  private void assertThatTheStandInsBringAllBack() {
    startOn(standIns);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }
}
