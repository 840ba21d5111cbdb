package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway must send its clients elsewhere in time for their 2 s. */
class IsolationTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void aBrokerThatIsCutOffKnowsItAfterASecondAndNoOtherThinksSo(int brokers) {
    SimCluster cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
    SimBroker lonely = cluster.brokers().getFirst();

    cluster.isolate(lonely);
    for (int tenths = 1; tenths <= 100; tenths++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(cluster.othersThan(lonely)).noneMatch(SimBroker::seemsCutOff);
      assertThat(lonely.seemsCutOff() || tenths <= 10).isTrue();
    }

    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(lonely.seemsCutOff()).isFalse();
  }
}
