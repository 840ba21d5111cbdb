package dev.keel.lab.cluster.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.simulator.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every packet is late, as when queues build up outside the brokers' own loops. */
class CongestedNetworkTest {
  private static final int BROKERS = 9;

  private final ScaleCluster cluster = new ScaleCluster(1, BROKERS);
  private final ScaleLoad load = new ScaleLoad(cluster, 5 * BROKERS, 1, 0);

  @BeforeEach
  void carryASteadyLoad() {
    load.joinAll();
    cluster.cluster().runUntil(() -> load.unjoined() == 0);
    load.sendAt(20);
    cluster.cluster().runFor(Duration.ofSeconds(5));
  }

  @Test
  void aRoundTripThatGrowsToTwiceTheTimeoutCausesNoSealAndNoElection() {
    List<Transmission> fences = answersTo(DataRequest.Fence.class);
    List<Transmission> revocations = answersTo(VnodeRequest.RevokePermits.class);

    for (int millis = 100; millis <= 600; millis += 100) {
      delayEachWayBy(Duration.ofMillis(millis));
      cluster.cluster().runFor(Duration.ofSeconds(1));
    }
    cluster.cluster().runFor(Duration.ofSeconds(5));
    delayEachWayBy(Duration.ofMillis(1));
    load.sendAt(0);
    cluster.cluster().runFor(Duration.ofSeconds(3));

    assertThat(fences).isEmpty();
    assertThat(revocations).isEmpty();
    assertThat(load.undelivered()).isZero();
    assertThat(load.outOfOrder()).isZero();
  }

  @Test
  void aSlowNetworkIsGivenFewerReplicationMessages() {
    List<Transmission> replies = answersTo(DataRequest.Replicate.class);
    cluster.cluster().runFor(Duration.ofSeconds(2));
    int whenFast = replies.size();

    delayEachWayBy(Duration.ofMillis(80));
    replies.clear();
    cluster.cluster().runFor(Duration.ofSeconds(2));

    assertThat(replies.size()).isLessThan(whenFast / 2);
  }

  private void delayEachWayBy(Duration delay) {
    cluster.world().setUsualLatency(delay, delay.plusMillis(1));
  }

  private List<Transmission> answersTo(Class<?> request) {
    List<Transmission> answers = new ArrayList<>();
    new ResponseWatcher(cluster.cluster()).onEachTo(request, answers::add);
    return answers;
  }
}
