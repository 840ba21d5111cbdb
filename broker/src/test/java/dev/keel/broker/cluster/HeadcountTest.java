package dev.keel.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;

class HeadcountTest {
  private static final Duration DETECTION = Duration.ofSeconds(5);
  private static final Duration PROMPTLY = Duration.ofSeconds(1);

  @Story
  void aMinorityOfAnySizeKnowsItSoonAndForgetsItPromptly(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 12);
    List<Node> few = nodes.subList(0, 1 + (int) (seed % 5));
    List<Node> many = nodes.subList(few.size(), 12);

    for (Node inside : few) {
      for (Node outside : many) {
        if (seed % 3 != 0) {
          world.cut(inside.machine, outside.machine);
        }
        if (seed % 3 != 1) {
          world.cut(outside.machine, inside.machine);
        }
      }
    }
    world.runUntil(() -> few.stream().allMatch(HeadcountTest::inMinority), DETECTION);
    world.runFor(Fleet.WHILE);
    assertThat(few).allMatch(HeadcountTest::inMinority);

    world.heal();
    world.runUntil(() -> few.stream().noneMatch(HeadcountTest::inMinority), PROMPTLY);
    assertThat(many).noneMatch(HeadcountTest::wasEverInMinority);
  }

  @Story
  void aSlowBrokerKnowsItInTimeToo(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 5);
    Node slow = nodes.getFirst();
    slowDown(slow);
    world.runFor(PROMPTLY);

    world.partition(Fleet.machines(nodes.subList(0, 2)), Fleet.machines(nodes.subList(2, 5)));

    world.runUntil(() -> wasEverInMinority(slow), DETECTION);
  }

  /** In a cluster this large it takes several failed probes to doubt, which leaves little time. */
  @Story
  void soDoesOneThatKeepsStalling(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 24);
    stutter(world, nodes.getFirst());

    world.partition(Fleet.machines(nodes.subList(0, 2)), Fleet.machines(nodes.subList(2, 24)));

    world.runUntil(() -> wasEverInMinority(nodes.getFirst()), DETECTION);
  }

  @Story
  void aSlowBrokerThatLosesFewerThanHalfIsInNoMinority(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 5);
    Node slow = nodes.getFirst();
    slowDown(slow);
    world.runFor(PROMPTLY);

    world.partition(Fleet.machines(nodes.subList(0, 3)), Fleet.machines(nodes.subList(3, 5)));
    world.runFor(Fleet.WHILE);

    assertThat(wasEverInMinority(slow)).isFalse();
  }

  @Story
  void exactlyHalfIsNoMinority(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 6);

    world.partition(Fleet.machines(nodes.subList(0, 3)), Fleet.machines(nodes.subList(3, 6)));
    world.runFor(Fleet.WHILE);

    assertThat(nodes).noneMatch(HeadcountTest::wasEverInMinority);
  }

  @Story
  void beingHeardOfIsNotReaching(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 12);
    Node hermit = nodes.getFirst();

    world.partition(List.of(hermit.machine), Fleet.machines(nodes.subList(4, 12)));

    world.runUntil(() -> inMinority(hermit), DETECTION);
    world.runUntil(() -> !nodes.get(1).view().isFit(hermit.disk()), PROMPTLY);
  }

  @Story
  void aBrokerCountsWhateverDiskItHas(long seed) {
    World world = new World(seed);
    List<Node> nodes = Fleet.form(world, "b", 3);

    nodes.get(1).machine.wipe();
    nodes.get(2).machine.cutPower();
    world.runUntil(() -> inMinority(nodes.get(0)), DETECTION);
    nodes.get(1).start(nodes.get(0));

    world.runUntil(() -> !inMinority(nodes.get(0)), PROMPTLY);
  }

  @Story
  void aBrokerThatWakesNeverTakesItselfForAMinority(long seed) {
    World world = new World(seed);
    Node sleeper = Fleet.form(world, "b", 5).getFirst();

    sleeper.machine.pause();
    world.runFor(Fleet.WHILE);
    sleeper.machine.resume();
    world.runFor(Fleet.WHILE);

    assertThat(wasEverInMinority(sleeper)).isFalse();
  }

  /** Each turn of its loop takes a quarter of a second or more, so rounds and counts drag. */
  private static void slowDown(Node node) {
    node.machine.slowTasksBy(Duration.ofMillis(20));
    for (int i = 0; i < 25; i++) {
      node.running().loop().every(Duration.ZERO, () -> {});
    }
  }

  private static void stutter(World world, Node node) {
    node.machine.pause();
    world.after(Duration.ofMillis(400), node.machine::resume);
    world.after(Duration.ofMillis(420), () -> stutter(world, node));
  }

  private static boolean inMinority(Node node) {
    return node.view().inMinority();
  }

  private static boolean wasEverInMinority(Node node) {
    return node.announced.stream().anyMatch(ClusterView::inMinority);
  }
}
