package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

class MajoritySamplerTest {
  private static final Duration DETECTION = Duration.ofSeconds(5);
  private static final Duration PROMPTLY = Duration.ofSeconds(1);

  /** The times at which the watched broker was running and would have taken a record. */
  private final List<Duration> serving = new ArrayList<>();

  /** The times at which it was running and would have refused one. */
  private final List<Duration> refusing = new ArrayList<>();

  @SeededTest
  void aStutteringBrokerInAMinorityRefusesWithinFiveSeconds(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 24);
    stutter(world, nodes.getFirst());
    watch(world, nodes.getFirst());
    world.runFor(DETECTION);

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 2)),
        MembershipCluster.machines(nodes.subList(2, 24)));
    Duration deadline = world.now().plus(DETECTION);
    world.runFor(DETECTION.multipliedBy(3));

    assertThat(serving.getLast()).isLessThan(deadline);
  }

  @SeededTest
  void aStutteringBrokerInTheMajorityNeverRefuses(long seed) {
    World world = new World(seed);
    MembershipNode node = MembershipCluster.form(world, "b", 12).getFirst();
    stutter(world, node);
    watch(world, node);

    world.runFor(DETECTION.multipliedBy(4));

    assertThat(serving).isNotEmpty();
    assertThat(refusing).isEmpty();
  }

  @SeededTest
  void aBrokerThatWakesInTheLargestMinorityNeverServes(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 12);
    MembershipNode sleeper = nodes.getFirst();
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 5)),
        MembershipCluster.machines(nodes.subList(5, 12)));
    sleeper.machine.pause();
    world.runFor(DETECTION);

    watch(world, sleeper);
    sleeper.machine.resume();
    world.runFor(DETECTION.multipliedBy(2));

    assertThat(refusing).isNotEmpty();
    assertThat(serving).isEmpty();
  }

  @SeededTest
  void aBrokerThatWakesInTheHalfThatHasTheRootServesPromptly(long seed) {
    World world = new World(seed);
    wakeInATie(world, true);

    world.runUntil(() -> !serving.isEmpty(), PROMPTLY);
  }

  @SeededTest
  void oneThatWakesInTheOtherHalfNeverServes(long seed) {
    World world = new World(seed);
    wakeInATie(world, false);

    world.runFor(DETECTION);

    assertThat(refusing).isNotEmpty();
    assertThat(serving).isEmpty();
  }

  private void wakeInATie(World world, boolean withTheRoot) {
    List<MembershipNode> nodes = new ArrayList<>(MembershipCluster.form(world, "b", 12));
    List<DiskId> root = nodes.getFirst().view().map().root().disks();
    nodes.sort(Comparator.comparing(node -> !root.contains(node.disk())));
    MembershipNode sleeper = withTheRoot ? nodes.getFirst() : nodes.getLast();
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 6)),
        MembershipCluster.machines(nodes.subList(6, 12)));
    sleeper.machine.pause();
    world.runFor(DETECTION);

    watch(world, sleeper);
    sleeper.machine.resume();
  }

  @SeededTest
  void aMinorityOnACongestedNetworkRefusesWithinFiveSeconds(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 12);
    watch(world, nodes.getFirst());
    congest(world);
    assertThat(refusing).isEmpty();

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 5)),
        MembershipCluster.machines(nodes.subList(5, 12)));
    Duration deadline = world.now().plus(DETECTION);
    world.runFor(DETECTION.multipliedBy(3));

    assertThat(serving.getLast()).isLessThan(deadline);
  }

  /** The round trip grows to 1.2 s, so the pools' timeouts double. */
  private static void congest(World world) {
    for (int millis = 100; millis <= 600; millis += 100) {
      world.setUsualLatency(Duration.ofMillis(millis), Duration.ofMillis(millis + 1));
      world.runFor(PROMPTLY);
    }
    world.runFor(DETECTION);
  }

  private void watch(World world, MembershipNode node) {
    MembershipNode.Running running = node.running();
    Runnable look =
        () -> {
          boolean refuses =
              node.view().inMinority()
                  || running.membership().majorityProof().hasExpired(running.loop().nanoTime());
          (refuses ? refusing : serving).add(world.now());
        };
    running.loop().execute(() -> running.loop().every(Duration.ofMillis(10), look));
  }

  /** It runs for up to 100 ms between pauses of 50 to 900 ms, as under the simulator's fault. */
  private static void stutter(World world, MembershipNode node) {
    Duration asleep = Duration.ofMillis(world.random().nextInt(50, 900));
    node.machine.pause();
    world.after(asleep, node.machine::resume);
    world.after(asleep.plusMillis(world.random().nextInt(1, 100)), () -> stutter(world, node));
  }
}
