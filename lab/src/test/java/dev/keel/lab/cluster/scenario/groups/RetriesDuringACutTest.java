package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ClientRequestCounter;
import dev.keel.lab.cluster.scenario.fixture.ManyStreamsLoad;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two brokers of nine are cut off, with the majorities of some vnodes. Clients reach them all. */
class RetriesDuringACutTest {
  private final SimCluster cluster = new SimCluster(new World(1), 9, 64, StorageSettings.DEFAULT);
  private final ClientRequestCounter counter = new ClientRequestCounter(cluster);
  private final ManyStreamsLoad load = new ManyStreamsLoad(cluster, 100);
  private final int groups = load.groups().size();

  @Test
  void theCallsThatMustWaitMakeNoStorm() {
    load.sendAt(1);
    cluster.runFor(Duration.ofSeconds(4));

    cutOffTwoReplicas();
    assertThat(extraRequestsPerSecond(2)).as("as the cut is found").isLessThan(3 * groups);
    assertThat(extraRequestsPerSecond(14)).as("while it lasts").isLessThan(3 * groups / 2);

    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(2));
    load.takeLongestWait();
    assertThat(extraRequestsPerSecond(5)).as("after it").isLessThan(groups / 5);
    assertThat(load.takeLongestWait()).isLessThan(Duration.ofSeconds(1));
    load.finish();
  }

  private void cutOffTwoReplicas() {
    List<Machine> side =
        cluster.await(cluster.admin().view()).map().ring().vnodes().getFirst().replicas().stream()
            .limit(2)
            .map(disk -> cluster.withDisk(disk).machine())
            .toList();
    List<Machine> rest =
        cluster.brokers().stream()
            .map(SimBroker::machine)
            .filter(each -> !side.contains(each))
            .toList();
    cluster.world().partition(side, rest);
  }

  private int extraRequestsPerSecond(int seconds) {
    counter.startAfresh();
    cluster.runFor(Duration.ofSeconds(seconds));
    return counter.byKind().values().stream().mapToInt(count -> count).sum() / seconds;
  }
}
