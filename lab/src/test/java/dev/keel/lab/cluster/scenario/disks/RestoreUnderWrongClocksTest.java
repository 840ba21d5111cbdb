package dev.keel.lab.cluster.scenario.disks;

import static dev.keel.lab.cluster.scenario.disks.Backup.assertIsTakenBack;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor of records that a restore took back is refused, and one from the backup is not. */
class RestoreUnderWrongClocksTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Duration WHILE = Duration.ofSeconds(30);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  RestoreUnderWrongClocksTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a-kept");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneClockIsBehindAtTheRestore(int broker) {
    restoreAndResume(List.of(cluster.brokers().get(broker)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneClockWasAheadAtARestartBeforeTheBackup(int broker) {
    restartAll(List.of(cluster.brokers().get(broker)));
    restoreAndResume(List.of());
  }

  @Test
  void allClocksAreBehindAtTheRestore() {
    restoreAndResume(cluster.brokers());
  }

  @Test
  void allClocksWereAheadAtARestartBeforeTheBackup() {
    restartAll(cluster.brokers());
    restoreAndResume(List.of());
  }

  private void restoreAndResume(List<SimBroker> behind) {
    Start kept = Start.from(cluster.read("arrivals", Start.LATEST).cursor());
    Backup backup = Backup.of(cluster);
    cluster.publish("arrivals", "a-gone");
    Start saved = Start.from(cluster.read("arrivals", Start.LATEST).cursor());
    RecordId gone = cluster.read("arrivals", kept).records().getFirst().id();

    cluster.runFor(WHILE);
    behind.forEach(broker -> broker.machine().clock().jump(YEAR.negated()));
    backup.restore();
    cluster.runFor(WHILE);
    cluster.publish("arrivals", "a-new-1", "a-new-2");
    assertIsTakenBack(cluster, "arrivals", saved);
    behind.forEach(broker -> broker.machine().clock().correct());
    restartAll(List.of());

    assertIsTakenBack(cluster, "arrivals", saved);
    assertThat(cluster.read("arrivals", kept).records())
        .extracting(ReadRecord::id)
        .doesNotContain(gone);
    assertThat(cluster.readValues("arrivals", kept))
        .as("the records after the cursor")
        .containsExactly("a-new-1", "a-new-2", "a-restarted");
  }

  private void restartAll(List<SimBroker> ahead) {
    ahead.forEach(broker -> broker.machine().clock().jump(YEAR));
    cluster.brokers().forEach(SimBroker::restart);
    cluster.runFor(WHILE);
    cluster.publish("arrivals", "a-restarted");
    ahead.forEach(broker -> broker.machine().clock().correct());
  }
}
