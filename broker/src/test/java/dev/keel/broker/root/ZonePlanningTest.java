package dev.keel.broker.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Zone;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZonePlanningTest {
  private static void assertSurvivesAnyZone(ClusterMap map) {
    for (ReplicaSet replicaSet : map.replicaSets().values()) {
      List<DiskId> disks = replicaSet.disks();
      assertThat(disks).allMatch(disk -> 2 * map.zoneRule().inZoneOf(disk, disks) < disks.size());
    }
  }

  private static void declareLost(PlannerFixture cluster, int... places) {
    IntStream.of(places).mapToObj(cluster::disk).forEach(cluster.down::add);
    cluster.map = cluster.map.withLost(List.copyOf(cluster.down));
  }

  @Test
  void noZoneEverHoldsAMajorityHoweverUnequalTheZones() {
    for (String zones : List.of("abc", "aaabc", "aabbc", "aaaabbcc", "aabbccdd", "aaaaabcde")) {
      PlannerFixture cluster = new PlannerFixture(zones, 24);
      assertSurvivesAnyZone(cluster.map);
      cluster.add(new Zone("a"));
      cluster.settle();
      assertSurvivesAnyZone(cluster.map);
    }
  }

  @Test
  void aLostBrokerIsReplacedWithinItsZone() {
    PlannerFixture cluster = new PlannerFixture("aaabbbccc", 18);
    declareLost(cluster, 8);
    cluster.settle();

    assertThat(cluster.vnodesOf(cluster.disk(8))).isEmpty();
    assertThat(cluster.vnodesOf(cluster.disk(7))).hasSize(9);
    assertSurvivesAnyZone(cluster.map);
  }

  @Test
  void aLostZoneOfThreeIsNotRebuiltUntilThereIsAThirdAgain() {
    PlannerFixture cluster = new PlannerFixture("aaabbbccc", 18);
    declareLost(cluster, 6, 7, 8);
    assertThat(cluster.settle()).isEmpty();
    assertThat(cluster.map.root().disks()).hasSize(5);

    DiskId third = cluster.add(new Zone("d"));
    cluster.settle();
    assertThat(cluster.vnodesOf(third)).hasSize(18);
    assertSurvivesAnyZone(cluster.map);
  }

  @Test
  void replicasSpreadIntoANewZone() {
    PlannerFixture cluster = new PlannerFixture("aaabbb", 12);
    cluster.add(new Zone("c"));
    cluster.settle();

    assertSurvivesAnyZone(cluster.map);
  }
}
