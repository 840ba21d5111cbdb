package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A round is one turn of the control loop. Its work is counted in looks at a broker's liveness. */
class PlanningAtScaleTest {
  private static final int VNODES = 1_600;
  private static final int MOST_LOOKS = 100_000;

  private int looks;

  @ParameterizedTest
  @ValueSource(strings = {"abc", "abcd"})
  void aRoundIsShortWithAZoneLost(String zones) {
    var cluster = new PlannerFixture(zones.repeat(400 / zones.length()), VNODES);
    loseZoneA(cluster);

    assertThat(looksInOneRound(cluster)).isLessThan(MOST_LOOKS);
  }

  @Test
  void andWhenTheClusterHasDoubled() {
    var cluster = new PlannerFixture("abc".repeat(67), VNODES);
    IntStream.range(0, 198).forEach(i -> cluster.add(new Zone("abc".substring(i % 3, i % 3 + 1))));

    assertThat(looksInOneRound(cluster)).isLessThan(MOST_LOOKS);
  }

  @Test
  void shortRoundsStillFinishEveryRepair() {
    var cluster = new PlannerFixture("abcd".repeat(100), VNODES);
    loseZoneA(cluster);

    cluster.settle();

    assertThat(cluster.down).allMatch(disk -> cluster.vnodesOf(disk).isEmpty());
  }

  /** Zone a can take nothing from the others, in any round, and its brokers come first. */
  @Test
  void hopelessSearchesKeepNoBrokerFromItsShare() {
    var cluster = new PlannerFixture("a".repeat(200) + "bc".repeat(50), VNODES);
    cluster.settle();
    DiskId added = cluster.add(new Zone("c"));

    cluster.settle();

    assertThat(cluster.vnodesOf(added)).hasSize(VNODES / 51);
  }

  private static void loseZoneA(PlannerFixture cluster) {
    cluster.map.roster().stream()
        .filter(broker -> new Zone("a").equals(broker.zone()))
        .forEach(broker -> cluster.down.add(broker.disk()));
    cluster.map = cluster.map.withLost(List.copyOf(cluster.down));
  }

  private int looksInOneRound(PlannerFixture cluster) {
    Map<DiskId, BrokerLiveness> counting =
        new HashMap<>(cluster.view(false).liveness()) {
          @Override
          public @Nullable BrokerLiveness get(Object disk) {
            looks++;
            return super.get(disk);
          }
        };
    var view = new ClusterView(cluster.map, counting, List.of(), false, Map.of());
    ReplicaPlanner.plan(cluster.map, view, (group, disk) -> false);
    return looks;
  }
}
