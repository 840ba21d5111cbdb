package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import dev.keel.simulator.Drive;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One disk of three is restored. It catches up, and keeps its identity. */
class DiskRestoredAloneTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();

  DiskRestoredAloneTest() {
    cluster.createTopic(TOPIC);
  }

  @Test
  void restoresOfEachDiskInTurnDoNotAddUp() {
    for (SimBroker broker : three) {
      restoreToBefore(broker, "a-" + broker);
      broker.start();
      cluster.awaitStatus(status -> status.underReplicated() == 0);
    }

    three.forEach(SimBroker::restart);
    cluster.awaitStatus(status -> status.underReplicated() == 0);

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).hasSize(3);
    assertThat(three).allMatch(broker -> broker.timesQuarantined() == 0, "has kept its files");
  }

  @ParameterizedTest(name = "the witness restarts: {0}")
  @ValueSource(booleans = {true, false})
  void itServesWithItsWitnessOnceTheThirdIsGivenUp(boolean witnessRestarts) {
    restoreToBefore(three.getFirst(), "a1");
    three.getLast().machine().kill();
    if (witnessRestarts) {
      three.get(1).restart();
    }
    three.getFirst().start();
    cluster.runFor(Duration.ofSeconds(15));

    cluster.giveUp(three.getLast());

    cluster.publish(TOPIC, "a2");
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void aWitnessThatReturnsLateCostsItNoFile() {
    SimBroker restored = three.getFirst();
    SimBroker witness = three.getLast();
    cluster.addBroker();
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(30));
    restoreToBefore(restored, "a1");
    witness.machine().kill();
    restored.start();
    cluster.runFor(Duration.ofMinutes(1));
    restored.restart();
    cluster.runFor(Duration.ofSeconds(5));

    witness.start();
    cluster.runFor(Duration.ofSeconds(10));

    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(restored.timesQuarantined()).isZero();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @ParameterizedTest(name = "the restore took back {0} starts")
  @ValueSource(ints = {0, 3})
  void aRollbackFromBeforeItsTenureVoidsNoLaterProof(int lostStarts) {
    SimBroker restored = three.getFirst();
    Drive.Copy backup = restored.machine().drive().copy();
    for (int start = 0; start < lostStarts; start++) {
      restored.restart();
      cluster.runFor(Duration.ofSeconds(3));
    }
    cluster.publish(TOPIC, "a1");
    cluster.runFor(Duration.ofSeconds(3));
    restored.machine().drive().restore(backup);
    three.getLast().machine().kill();
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));
    Tenure begun = tenureOf(restored);

    restored.restart();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(tenureOf(restored)).isEqualTo(begun).isNotEqualTo(Tenure.FIRST);
  }

  @Test
  void aCopyFromBeforeEveryDiskWasReplacedJoinsAgain() {
    SimBroker restored = three.getFirst();
    Drive.Copy backup = restored.machine().drive().copy();
    for (SimBroker broker : three.reversed()) {
      cluster.publish(TOPIC, "a-" + broker);
      broker.machine().wipe();
      broker.start();
      cluster.runFor(Duration.ofSeconds(10));
      cluster.awaitStatus(status -> status.underReplicated() == 0);
    }

    restored.machine().drive().restore(backup);
    restored.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(restored.savedMap().roster()).isEqualTo(three.getLast().savedMap().roster());
    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).hasSize(3);
  }

  @Test
  void noClientTakesItForARestoreOfTheCluster() {
    SimBroker restored = three.getFirst();
    SimClient client = cluster.newClient();
    var pool =
        ConnectionPool.ofClient(
            client.loop(), client.network(), null, PeerDirectory.of(() -> null));
    List<String> heard = new ArrayList<>();
    pool.listen(
        new ConnectionPool.Listener() {
          @Override
          public void restored() {
            heard.add("a restore");
          }
        });
    Runnable restartAndAsk =
        () -> {
          restored.restart();
          cluster.runFor(Duration.ofSeconds(10));
          client
              .loop()
              .execute(
                  () ->
                      pool.call(
                          restored.address(),
                          new ClusterRequest.View(),
                          Callback.of(
                              view -> heard.add("a view"),
                              failure -> heard.add(failure.message()))));
          cluster.runFor(Duration.ofSeconds(1));
        };
    Drive.Copy backup = restored.machine().drive().copy();
    restartAndAsk.run();

    restored.machine().drive().restore(backup);
    restartAndAsk.run();

    assertThat(heard).containsExactly("a view", "a view");
  }

  private static Tenure tenureOf(SimBroker broker) {
    ClusterView view = broker.node().view().orElseThrow();
    return view.tenureOf(view.map().brokerNamed(broker.id()).orElseThrow().disk());
  }

  private void restoreToBefore(SimBroker broker, String value) {
    Drive.Copy backup = broker.machine().drive().copy();
    cluster.publish(TOPIC, value);
    cluster.runFor(Duration.ofSeconds(3));
    broker.machine().drive().restore(backup);
  }
}
