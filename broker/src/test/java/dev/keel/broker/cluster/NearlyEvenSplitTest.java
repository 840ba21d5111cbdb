package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.simulator.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No sample can tell the two sides apart, so only a count of everybody decides in time. */
class NearlyEvenSplitTest {
  private static final Duration PROMISED = Duration.ofSeconds(5);
  private static final Duration STEP = Duration.ofMillis(50);

  @ParameterizedTest(name = "{0} brokers, round trips of up to {1} ms, seed {2}")
  @CsvSource({"31, 4, 1", "31, 800, 1", "31, 800, 2", "101, 400, 1"})
  void theSmallerSideStopsWithinFiveSecondsAndTheLargerServes(int brokers, int millis, long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = formOnASlowNetwork(world, brokers, millis);
    List<MembershipNode> smaller = nodes.subList(0, brokers / 2);
    List<MembershipNode> larger = nodes.subList(brokers / 2, brokers);

    world.partition(MembershipCluster.machines(smaller), MembershipCluster.machines(larger));

    assertStopsInTime(world, smaller);
    world.runUntil(
        () -> larger.stream().allMatch(NearlyEvenSplitTest::serves), MembershipCluster.WHILE);
  }

  /** It needs the answer of every one of its brokers, and some come after the count's patience. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theLargerSideDoesNotTakeItselfForAMinorityForLong(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = formOnASlowNetwork(world, 101, 800);
    List<MembershipNode> larger = nodes.subList(50, 101);

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 50)), MembershipCluster.machines(larger));

    Map<MembershipNode, Duration> mistaken = new HashMap<>();
    for (long step = 0; step < Duration.ofSeconds(25).dividedBy(STEP); step++) {
      world.runFor(STEP);
      larger.stream()
          .filter(node -> node.view().inMinority())
          .forEach(node -> mistaken.merge(node, STEP, Duration::plus));
    }
    assertThat(mistaken.values()).allMatch(time -> time.compareTo(PROMISED) < 0);
  }

  /** Nearly every probe is still answered, and the one suspicion is slow to come. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aBareMajorityThatLosesOneMoreStopsWithinFiveSeconds(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = formOnASlowNetwork(world, 61, 800);
    nodes.subList(31, 61).forEach(node -> node.machine.kill());
    world.runFor(Duration.ofSeconds(30));
    assertThat(nodes.subList(0, 31)).allMatch(NearlyEvenSplitTest::serves);

    nodes.get(30).machine.pause();

    assertStopsInTime(world, nodes.subList(0, 30));
  }

  private static void assertStopsInTime(World world, List<MembershipNode> smaller) {
    world.runFor(PROMISED);

    Set<MembershipNode> late = new HashSet<>();
    for (long step = 0; step < MembershipCluster.WHILE.dividedBy(STEP); step++) {
      smaller.stream().filter(NearlyEvenSplitTest::serves).forEach(late::add);
      world.runFor(STEP);
    }
    assertThat(late.size()).as("brokers of the smaller side that served after 5 s").isZero();
  }

  private static List<MembershipNode> formOnASlowNetwork(World world, int brokers, int millis) {
    List<MembershipNode> nodes = MembershipCluster.start(world, "b", brokers);
    world.runFor(MembershipCluster.WHILE);
    nodes.getFirst().ask(MembershipCluster.INIT);
    world.runFor(PROMISED);
    world.setUsualLatency(Duration.ofMillis(millis / 4), Duration.ofMillis(millis / 2));
    world.runFor(MembershipCluster.WHILE);
    assertThat(nodes).allMatch(NearlyEvenSplitTest::serves);
    return nodes;
  }

  private static boolean serves(MembershipNode node) {
    MembershipNode.Running running = node.running();
    return !node.view().inMinority()
        && !running.membership().majorityProof().hasExpired(running.loop().nanoTime());
  }
}
