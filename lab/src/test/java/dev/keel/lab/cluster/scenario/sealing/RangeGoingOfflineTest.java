package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers die under a member that holds every range. Every vnode keeps its majority. */
class RangeGoingOfflineTest {
  private static final String TOPIC = "arrivals";

  /** It depends on the order in which the member hears of the deaths, so many are tried. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theOtherRangesAreDeliveredWithoutWaitingForIt(int deaths) {
    List<Duration> waits = new ArrayList<>();
    for (int seed = 1; seed <= 6; seed++) {
      for (List<Integer> pair :
          List.of(List.of(1, 3), List.of(2, 3), List.of(4, 2), List.of(4, 1))) {
        waits.addAll(waitsAfterDeaths(seed, pair.subList(0, deaths)));
      }
    }

    assertThat(waits).isNotEmpty();
    assertThat(waits)
        .as("the waits for healthy keys")
        .allMatch(wait -> wait.compareTo(Duration.ofSeconds(3)) < 0);
  }

  private static List<Duration> waitsAfterDeaths(int seed, List<Integer> victims) {
    SimCluster cluster = new SimCluster(new World(seed), 5, 2, StorageSettings.DEFAULT);
    List<SimBroker> dead = victims.stream().map(cluster.brokers()::get).toList();
    if (!cluster.await(cluster.admin().view()).map().replicaSets().values().stream()
        .allMatch(group -> survives(cluster, group.disks(), dead))) {
      return List.of();
    }
    List<Segment> ranges =
        cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(4)).ranges();
    GroupConsumer member =
        cluster.await(cluster.newClient().keel().join("billing", List.of(TOPIC), Start.EARLIEST));
    ranges.forEach(range -> timeToDeliver(cluster, member, range));

    dead.forEach(broker -> broker.machine().kill());
    return ranges.stream()
        .filter(range -> survives(cluster, range.placement().replicas(), dead))
        .map(range -> timeToDeliver(cluster, member, range))
        .toList();
  }

  private static Duration timeToDeliver(SimCluster cluster, GroupConsumer member, Segment range) {
    cluster.await(cluster.client().producer().send(TOPIC, keyIn(range.keys()), ""));
    Duration acknowledged = cluster.world().now();
    assertThat(cluster.await(member.poll(10, Duration.ofSeconds(20))).records()).hasSize(1);
    return cluster.world().now().minus(acknowledged);
  }

  private static boolean survives(
      SimCluster cluster, Collection<DiskId> disks, List<SimBroker> dead) {
    return 2 * disks.stream().map(cluster::withDisk).filter(dead::contains).count() < disks.size();
  }

  private static String keyIn(KeyRange range) {
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(Integer::toString)
        .filter(key -> range.contains(KeyRange.hash(Bytes.utf8(key))))
        .findFirst()
        .orElseThrow();
  }
}
