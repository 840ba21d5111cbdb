package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The brokers start one by one, and the first few, though fewer than half, on old copies. */
class OldCopiesAtAColdStartTest {
  private static final Duration WHILE = Duration.ofSeconds(5);

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 5", "3, 7"})
  void theyCatchUpAndNobodyStops(int oldCount, int brokers) {
    SimCluster cluster = new SimCluster(1, brokers, StorageSettings.SMALL);
    Backup backup = Backup.of(cluster);
    cluster.runFor(WHILE);
    cluster.brokers().forEach(broker -> broker.machine().kill());
    List<SimBroker> old = cluster.brokers().subList(0, oldCount);
    old.forEach(backup::putBack);

    for (SimBroker broker : cluster.brokers()) {
      broker.allowToStop();
      broker.start();
      cluster.runFor(WHILE);
    }

    assertThat(cluster.brokers().stream().flatMap(each -> each.whyStopped().stream())).isEmpty();
    assertThat(cluster.brokers().stream().filter(broker -> broker.timesQuarantined() > 0))
        .isEmpty();
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }
}
