package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer among 31 brokers, which hears from most of the others only through relays. */
class QuorumOfRowsTest {
  private final SimCluster cluster = new SimCluster(1, 31, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final RawClient probe = new RawClient(cluster);
  private final List<Machine> replicas =
      segment.placement().replicas().stream()
          .map(disk -> cluster.withDisk(disk).machine())
          .toList();
  private final List<Machine> others =
      cluster.brokers().stream()
          .map(SimBroker::machine)
          .filter(machine -> !replicas.contains(machine))
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fifteenRefuseAtOnce(int shuffle) {
    cluster.publish("arrivals", "a1");
    partition(15, shuffle);

    cluster.awaitFailure(probe.produce(segment, 0, 1, "a2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sixteenGoOnThoughEveryOneOfThemIsNeeded(int shuffle) {
    cluster.publish("arrivals", "a1");
    partition(16, shuffle);
    cluster.runFor(Duration.ofSeconds(10));

    cluster.await(probe.produce(segment, 0, 1, "a2"));
  }

  @Test
  void soDoTheyThoughLinksWithinTheirRowsAreCut() {
    cluster.publish("arrivals", "a1");
    others.subList(13, others.size()).forEach(Machine::kill);
    cluster.runFor(Duration.ofSeconds(2));
    for (int i = 1; i < 13; i++) {
      cluster.world().partition(List.of(others.get(i)), others.subList(i - 1, i));
    }
    cluster.runFor(Duration.ofSeconds(2));

    cluster.await(probe.produce(segment, 0, 1, "a2"));
  }

  @Test
  void noOtherBrokersPauseHoldsARecordUp() {
    cluster.publish("arrivals", "a1");
    long sequence = 0;
    for (Machine other : others) {
      other.pause();
      Duration sent = cluster.world().now();
      cluster.await(probe.produce(segment, sequence, ++sequence, "a2"));

      assertThat(cluster.world().now().minus(sent)).isLessThan(Duration.ofMillis(100));
      other.resume();
    }
  }

  /** The side of that size has all three replicas. */
  private void partition(int size, int shuffle) {
    List<Machine> all = new ArrayList<>(others);
    Collections.shuffle(all, new Random(shuffle));
    all.addAll(0, replicas);
    cluster.world().partition(all.subList(0, size), all.subList(size, all.size()));
  }
}
