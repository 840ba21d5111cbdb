package dev.keel.broker.segment;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.WriteLoads;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers that all plan at the same moment, from the same gossip: the worst case for herding. */
class SheddingPlanTest {
  private final Random random = new Random(1);
  private final Map<DiskId, Map<SegmentId, Double>> brokers = new LinkedHashMap<>();
  private long segments;

  private DiskId addBroker(int segmentCount, double loadEach) {
    Map<SegmentId, Double> written = new LinkedHashMap<>();
    for (int i = 0; i < segmentCount; i++) {
      written.put(new SegmentId(new TopicId(1), segments++), loadEach);
    }
    DiskId disk = new DiskId(brokers.size());
    brokers.put(disk, written);
    return disk;
  }

  private int loadOf(DiskId disk) {
    return (int)
        requireNonNull(brokers.get(disk)).values().stream().mapToDouble(load -> load).sum();
  }

  /** Says how many segments moved. */
  private int rounds(int count) {
    int moved = 0;
    for (int round = 0; round < count; round++) {
      Map<DiskId, Integer> gossip = new LinkedHashMap<>();
      brokers.keySet().forEach(disk -> gossip.put(disk, loadOf(disk)));
      WriteLoads loads = WriteLoads.of(gossip);
      Map<DiskId, List<SheddingPlan.Move>> plans = new LinkedHashMap<>();
      brokers.forEach(
          (disk, written) ->
              plans.put(disk, new SheddingPlan(loadOf(disk), loads).moves(written, random)));
      for (var plan : plans.entrySet()) {
        for (SheddingPlan.Move move : plan.getValue()) {
          Double load = requireNonNull(brokers.get(plan.getKey())).remove(move.segment());
          requireNonNull(brokers.get(move.to())).put(move.segment(), load);
          moved++;
        }
      }
    }
    return moved;
  }

  @Test
  void oneNewcomerAmongFourHundredGetsItsShareAndLittleElseMoves() {
    IntStream.range(0, 400).forEach(i -> addBroker(45 + i % 11, 75));
    DiskId newcomer = addBroker(0, 0);

    assertThat(rounds(4)).isLessThan(75);
    assertThat(loadOf(newcomer)).isBetween(37 * 75, 63 * 75);
    assertThat(rounds(10)).isZero();
  }

  @Test
  void hotRangesEndUpOnBrokersOfTheirOwn() {
    addBroker(6, 1_500);
    IntStream.range(0, 5).forEach(i -> addBroker(0, 0));
    rounds(4);

    assertThat(brokers.values()).allMatch(written -> written.size() == 1);
  }

  @Test
  void aHotKeyIsNotPassedAround() {
    addBroker(1, 20_000);
    IntStream.range(0, 5).forEach(i -> addBroker(10, 75));

    assertThat(rounds(10)).isZero();
  }
}
