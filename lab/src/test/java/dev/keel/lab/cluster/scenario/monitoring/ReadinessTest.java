package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SimBroker probed = cluster.brokers().getFirst();
  private final List<SimBroker> others = cluster.othersThan(probed);

  @Test
  void aBrokerIsReadyWhileItReachesAMajority() {
    others.getFirst().machine().kill();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(probed.whyNotReady()).isEmpty();

    others.getLast().machine().kill();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(probed.whyNotReady()).contains(ErrorCode.MINORITY);

    others.getFirst().start();
    cluster.runUntil(() -> probed.whyNotReady().isEmpty());
  }

  @Test
  void aBrokerThatStartsAloneIsNotReadyUntilItsRollbackCheckHasPassed() {
    cluster.brokers().forEach(broker -> broker.machine().kill());

    probed.start();
    for (int i = 0; i < 50; i++) {
      assertThat(probed.whyNotReady()).contains(ErrorCode.NOT_INITIALIZED);
      cluster.runFor(Duration.ofMillis(100));
    }

    others.forEach(SimBroker::start);
    cluster.runUntil(() -> probed.whyNotReady().isEmpty());
  }

  @Test
  void aBrokerIsNotReadyOnceItIsAskedToStop() {
    cluster.runUntil(() -> probed.whyNotReady().isEmpty());

    probed.stop();

    assertThat(probed.whyNotReady()).contains(ErrorCode.UNAVAILABLE);
  }
}
