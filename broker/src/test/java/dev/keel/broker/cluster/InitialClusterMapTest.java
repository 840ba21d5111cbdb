package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keel.broker.cluster.bootstrap.InitialClusterMap;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.Zone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class InitialClusterMapTest {
  private static ClusterMap found(int brokers, int vnodes) {
    List<Broker> initialBrokers =
        IntStream.range(0, brokers)
            .mapToObj(i -> new Broker(new BrokerId("b" + i), new DiskId(i), new Address("h", 1)))
            .toList();
    return InitialClusterMap.of(new ClusterId(1), initialBrokers, vnodes, 1);
  }

  @Property(tries = 300)
  void dutiesAreEvenAndPartnersFew(
      @ForAll @IntRange(min = 3, max = 120) int brokers,
      @ForAll @IntRange(min = 1, max = 256) int vnodes) {
    ClusterMap map = found(brokers, vnodes);

    for (Broker broker : map.roster()) {
      List<List<DiskId>> sets =
          map.ring().vnodes().stream()
              .map(Vnode::replicas)
              .filter(replicas -> replicas.contains(broker.disk()))
              .toList();
      long led = sets.stream().filter(set -> set.getFirst().equals(broker.disk())).count();
      assertThat(sets.size()).isBetween(3 * vnodes / brokers, Math.ceilDiv(3 * vnodes, brokers));
      assertThat((int) led).isBetween(vnodes / brokers, Math.ceilDiv(vnodes, brokers));
      assertThat(sets.stream().flatMap(List::stream).distinct()).hasSizeLessThanOrEqualTo(5);
      sets.forEach(set -> assertThat(set).hasSize(3).doesNotHaveDuplicates());
    }
    assertThat(map.root().disks()).hasSize(brokers >= 5 ? 5 : 3).doesNotHaveDuplicates();
  }

  @Property(tries = 300)
  void threeZonesShareTheLeadershipsHoweverFewTheVnodes(
      @ForAll @IntRange(min = 1, max = 140) int brokersInEachZone,
      @ForAll @IntRange(min = 1, max = 256) int vnodes) {
    List<Broker> brokers =
        IntStream.range(0, 3 * brokersInEachZone)
            .mapToObj(
                i ->
                    new Broker(
                        new BrokerId("b" + i),
                        new DiskId(i),
                        new Address("h", 1),
                        new Zone("z" + i % 3)))
            .toList();
    List<DiskId> leaders =
        InitialClusterMap.of(new ClusterId(1), brokers, vnodes, 1).ring().vnodes().stream()
            .map(vnode -> vnode.replicas().getFirst())
            .toList();

    for (Broker broker : brokers) {
      assertThat(Collections.frequency(leaders, broker.disk()))
          .isBetween(vnodes / brokers.size(), Math.ceilDiv(vnodes, brokers.size()));
      assertThat(leaders.stream().filter(leader -> leader.value() % 3 == broker.disk().value() % 3))
          .hasSizeBetween(vnodes / 3, Math.ceilDiv(vnodes, 3));
    }
  }

  @Property(tries = 100)
  void aBrokersVnodesHaveTwoSuccessorsWhoShareThemEvenly(
      @ForAll @IntRange(min = 3, max = 32) int brokers) {
    ClusterMap map = found(brokers, 4 * brokers);

    Map<List<DiskId>, Long> bequests =
        map.ring().vnodes().stream()
            .collect(
                Collectors.groupingBy(
                    vnode -> vnode.replicas().subList(0, 2), Collectors.counting()));

    assertThat(bequests.values()).containsOnly(2L);
  }

  @Property(tries = 100)
  void arcsAreEqual(@ForAll @IntRange(min = 1, max = 1024) int vnodes) {
    List<Vnode> ring = found(3, vnodes).ring().vnodes();

    for (int i = 0; i < vnodes; i++) {
      assertThat(Math.scalb((double) ring.get(i).start(), -64) + 0.5)
          .isCloseTo((double) i / vnodes, within(1e-9));
    }
  }
}
