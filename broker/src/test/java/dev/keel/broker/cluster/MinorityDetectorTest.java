package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MinorityDetectorTest {
  private static final Duration DETECTION = Duration.ofSeconds(5);
  private static final Duration PROMPTLY = Duration.ofSeconds(1);

  @SeededTest
  void aMinorityOfAnySizeKnowsItSoonAndForgetsItPromptly(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 12);
    List<MembershipNode> few = nodes.subList(0, 1 + (int) (seed % 5));
    List<MembershipNode> many = nodes.subList(few.size(), 12);

    for (MembershipNode inside : few) {
      for (MembershipNode outside : many) {
        if (seed % 3 != 0) {
          world.cut(inside.machine, outside.machine);
        }
        if (seed % 3 != 1) {
          world.cut(outside.machine, inside.machine);
        }
      }
    }
    world.runUntil(() -> few.stream().allMatch(MinorityDetectorTest::inMinority), DETECTION);
    world.runFor(MembershipCluster.WHILE);
    assertThat(few).allMatch(MinorityDetectorTest::inMinority);

    world.heal();
    world.runUntil(() -> few.stream().noneMatch(MinorityDetectorTest::inMinority), PROMPTLY);
    assertThat(many).noneMatch(MinorityDetectorTest::wasEverInMinority);
  }

  @SeededTest
  void aSlowBrokerKnowsItInTimeToo(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 5);
    MembershipNode slow = nodes.getFirst();
    slowDown(slow);
    world.runFor(PROMPTLY);

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 2)),
        MembershipCluster.machines(nodes.subList(2, 5)));

    world.runUntil(() -> wasEverInMinority(slow), DETECTION);
  }

  /** In a cluster this large it takes several failed probes to doubt, which leaves little time. */
  @SeededTest
  void soDoesOneThatKeepsStalling(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 24);
    stutter(world, nodes.getFirst());

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 2)),
        MembershipCluster.machines(nodes.subList(2, 24)));

    world.runUntil(() -> wasEverInMinority(nodes.getFirst()), DETECTION);
  }

  @SeededTest
  void aSlowBrokerThatLosesFewerThanHalfIsInNoMinority(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 5);
    MembershipNode slow = nodes.getFirst();
    slowDown(slow);
    world.runFor(PROMPTLY);

    world.partition(
        MembershipCluster.machines(nodes.subList(0, 3)),
        MembershipCluster.machines(nodes.subList(3, 5)));
    world.runFor(MembershipCluster.WHILE);

    assertThat(wasEverInMinority(slow)).isFalse();
  }

  @SeededTest
  void ofTwoHalvesOnlyTheOneWithTheRootGoesOn(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 6);
    List<DiskId> root = nodes.getFirst().view().map().root().disks();
    List<MembershipNode> left = nodes.subList(0, 3);
    List<MembershipNode> right = nodes.subList(3, 6);
    boolean leftHasRoot =
        2 * left.stream().filter(node -> root.contains(node.disk())).count() > root.size();

    partitionAt(3, world, nodes);

    world.runUntil(
        () -> (leftHasRoot ? right : left).stream().allMatch(MinorityDetectorTest::inMinority),
        DETECTION);
    world.runFor(MembershipCluster.WHILE);
    assertThat(leftHasRoot ? right : left).allMatch(MinorityDetectorTest::inMinority);
    assertThat(leftHasRoot ? left : right).noneMatch(MinorityDetectorTest::wasEverInMinority);
  }

  /** So near half, some of the many samples that are taken wrongly show a minority. */
  @Test
  void aBareMajorityOfALargeClusterIsNotLeftInAMinorityByABadSample() {
    World world = new World(1);
    List<MembershipNode> nodes = MembershipCluster.start(world, "b", 200);
    world.runFor(MembershipCluster.WHILE);
    nodes.getFirst().ask(MembershipCluster.INIT);
    world.runFor(DETECTION);
    assertThat(nodes).allMatch(node -> node.view().map().roster().size() == nodes.size());
    partitionAt(70, world, nodes);
    world.runUntil(
        () -> nodes.subList(0, 70).stream().allMatch(MinorityDetectorTest::inMinority),
        MembershipCluster.WHILE);

    world.heal();
    partitionAt(101, world, nodes);

    world.runUntil(
        () -> nodes.subList(0, 101).stream().noneMatch(MinorityDetectorTest::inMinority),
        Duration.ofSeconds(10));
  }

  @SeededTest
  void beingHeardOfIsNotReaching(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 12);
    MembershipNode hermit = nodes.getFirst();

    world.partition(List.of(hermit.machine), MembershipCluster.machines(nodes.subList(4, 12)));

    world.runUntil(() -> inMinority(hermit), DETECTION);
    world.runUntil(() -> !nodes.get(1).view().isFit(hermit.disk()), PROMPTLY);
  }

  @SeededTest
  void aBrokerCountsWhateverDiskItHas(long seed) {
    World world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "b", 3);

    nodes.get(1).machine.wipe();
    nodes.get(2).machine.cutPower();
    world.runUntil(() -> inMinority(nodes.get(0)), DETECTION);
    nodes.get(1).start(nodes.get(0));

    world.runUntil(() -> !inMinority(nodes.get(0)), PROMPTLY);
  }

  @SeededTest
  void aBrokerThatWakesNeverTakesItselfForAMinority(long seed) {
    World world = new World(seed);
    MembershipNode sleeper = MembershipCluster.form(world, "b", 5).getFirst();

    sleeper.machine.pause();
    world.runFor(MembershipCluster.WHILE);
    sleeper.machine.resume();
    world.runFor(MembershipCluster.WHILE);

    assertThat(wasEverInMinority(sleeper)).isFalse();
  }

  private static void partitionAt(int first, World world, List<MembershipNode> nodes) {
    world.partition(
        MembershipCluster.machines(nodes.subList(0, first)),
        MembershipCluster.machines(nodes.subList(first, nodes.size())));
  }

  /** Each turn of its loop takes a quarter of a second or more, so rounds and counts drag. */
  private static void slowDown(MembershipNode node) {
    node.machine.slowTasksBy(Duration.ofMillis(20));
    for (int i = 0; i < 25; i++) {
      node.running().loop().every(Duration.ZERO, () -> {});
    }
  }

  private static void stutter(World world, MembershipNode node) {
    node.machine.pause();
    world.after(Duration.ofMillis(400), node.machine::resume);
    world.after(Duration.ofMillis(420), () -> stutter(world, node));
  }

  private static boolean inMinority(MembershipNode node) {
    return node.view().inMinority();
  }

  private static boolean wasEverInMinority(MembershipNode node) {
    return node.announced.stream().anyMatch(ClusterView::inMinority);
  }
}
