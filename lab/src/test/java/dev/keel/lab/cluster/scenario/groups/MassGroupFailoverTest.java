package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * One kill moves a quarter of all groups, and the broker's return moves them back. For Tidewater's
 * 15,000, run with {@code -Dkeel.stampede.topics=20000 -Dkeel.stampede.vnodes=64}.
 */
class MassGroupFailoverTest {
  private static final Duration SETTLING = Duration.ofSeconds(5);
  private static final int TOPICS = Integer.getInteger("keel.stampede.topics", 400);
  private static final int VNODES = Integer.getInteger("keel.stampede.vnodes", 16);

  private final SimCluster cluster =
      new SimCluster(new World(1), 4, VNODES, StorageSettings.DEFAULT);
  private final ClientRequestCounter clientRequestCounter = new ClientRequestCounter(cluster);
  private final ManyStreamsLoad manyStreamsLoad = new ManyStreamsLoad(cluster, TOPICS);
  private final SimBroker lost = cluster.brokers().getFirst();

  @Test
  void groupsSettleAtTheLossAndAgainAtTheReturn() {
    manyStreamsLoad.sendAt(1);
    cluster.runFor(SETTLING);
    List<String> moved =
        manyStreamsLoad.groups().stream().filter(this::wasLastAnsweredByTheLost).toList();
    assertThat(moved).hasSizeGreaterThan(manyStreamsLoad.groups().size() / 5);

    settleAfter(lost.machine()::kill, moved);
    assertThat(moved).noneMatch(this::wasLastAnsweredByTheLost);
    assertThat(clientRequestCounter.byKind()).doesNotContainKeys("Sync", "STALE_TERM");
    assertThat(extraRequestsInNextSecond()).isEmpty();
    cluster.runFor(SimBroker.LOST_AFTER.minus(SETTLING).minusSeconds(2)); // Back just in time.

    settleAfter(lost::start, moved);
    assertThat(moved).allMatch(this::wasLastAnsweredByTheLost);
    assertThat(extraRequestsInNextSecond()).isEmpty();
    manyStreamsLoad.finish();
  }

  private void settleAfter(Runnable event, List<String> moved) {
    clientRequestCounter.startAfresh();
    event.run();
    cluster.runFor(SETTLING);
    List<Integer> costs = moved.stream().map(clientRequestCounter::causedBy).sorted().toList();
    int median = costs.get(costs.size() / 2);
    System.out.printf(
        "%d groups moved, at a median cost of %d and a highest of %d: %s%n",
        moved.size(), median, costs.getLast(), clientRequestCounter.byKind());
    assertThat(median).isBetween(1, 10);
  }

  private Map<String, Integer> extraRequestsInNextSecond() {
    clientRequestCounter.startAfresh();
    cluster.runFor(Duration.ofSeconds(1));
    return clientRequestCounter.byKind();
  }

  private boolean wasLastAnsweredByTheLost(String group) {
    return clientRequestCounter.lastToAnswer(group).equals(lost.machine().name());
  }
}
