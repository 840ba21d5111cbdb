package dev.keel.broker.cluster;

import static dev.keel.broker.cluster.MembershipCluster.INIT;
import static dev.keel.broker.cluster.MembershipCluster.MOMENT;
import static dev.keel.broker.cluster.MembershipCluster.WHILE;
import static dev.keel.broker.cluster.MembershipCluster.allSeeEachOther;
import static dev.keel.broker.cluster.MembershipCluster.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.ClusterRequest.Init;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterInitializerTest {
  private static List<ClusterId> clustersOf(List<MembershipNode> nodes) {
    return nodes.stream()
        .filter(MembershipNode::isFormed)
        .map(node -> node.view().map().id())
        .distinct()
        .toList();
  }

  private static List<MembershipNode> byDisk(List<MembershipNode> nodes) {
    return nodes.stream().sorted(Comparator.comparingLong(node -> node.disk().value())).toList();
  }

  @SeededTest
  void threeBrokersFormOnceAndAllAdoptTheSameMap(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);
    world.runFor(MOMENT);

    ClusterMap map = nodes.getFirst().view().map();
    assertThat(map.roster()).isEqualTo(nodes.stream().map(MembershipNode::broker).toList());
    for (MembershipNode node : nodes) {
      assertThat(node.view().map()).isEqualTo(map);
      assertThat(node.announced).last().isEqualTo(node.view());
      assertThat(failureOf(node.ask(INIT)).code()).isEqualTo(ErrorCode.CONFLICT);
    }
  }

  @Test
  void brokersNeverInitializeAClusterByThemselves() {
    var world = new World(1);
    List<MembershipNode> nodes = MembershipCluster.start(world, "a", 3);
    world.runFor(Duration.ofMinutes(1));

    for (MembershipNode node : nodes) {
      assertThat(failureOf(node.ask(new ClusterRequest.View())).code())
          .isEqualTo(ErrorCode.NOT_INITIALIZED);
    }
  }

  @Test
  void aBrokerThatIsStillJoiningDoesNotSayThatThereIsNoCluster() {
    var world = new World(1);
    List<MembershipNode> formed = MembershipCluster.form(world, "a", 3);
    var newcomer = new MembershipNode(world, "b", "b");
    world.partition(List.of(newcomer.machine), MembershipCluster.machines(formed));
    newcomer.start(formed.getFirst());

    assertThat(failureOf(newcomer.ask(new ClusterRequest.View())).message())
        .startsWith("This broker has found no cluster")
        .contains("--seeds");
  }

  @Test
  void tooFewBrokersIsATransientRefusalAndBadSettingsAFinalOne() {
    var world = new World(1);
    MembershipNode first = MembershipCluster.start(world, "a", 2).getFirst();
    world.runFor(MOMENT);

    assertThat(failureOf(first.ask(INIT)))
        .matches(Failure::isTransient)
        .matches(failure -> failure.message().startsWith("Only 2 of the 3"));
    assertThat(failureOf(first.ask(new Init(5, 64, 1))).message()).startsWith("Only 2 of the 5");
    for (Init bad : List.of(new Init(3, 0, 1), new Init(3, 64, 9 << 20))) {
      assertThat(failureOf(first.ask(bad)).code()).isEqualTo(ErrorCode.BAD_REQUEST);
    }
  }

  @Test
  void twoBrokersOfOneNameCannotBothBeInitialBrokers() {
    var world = new World(1);
    MembershipNode first = MembershipCluster.start(world, "a", 3).getFirst();
    new MembershipNode(world, "twin", "a1").start(first);
    world.runFor(MOMENT);

    assertThat(failureOf(first.ask(INIT)).message()).contains("Two brokers have the id a1");
  }

  @SeededTest
  void aBrokerThatDiedBeforehandIsLeftOut(long seed) {
    var world = new World(seed);
    List<MembershipNode> all =
        IntStream.range(0, 4).mapToObj(i -> new MembershipNode(world, "a" + i, "a" + i)).toList();
    all.forEach(node -> node.start(all.get(0), all.get(1), all.get(2)));
    List<MembershipNode> nodes = byDisk(all);
    world.runFor(MOMENT);
    nodes.getFirst().machine.kill();
    world.runFor(WHILE);

    assertThat(nodes.getLast().ask(INIT).map(view -> view.map().roster().size()))
        .isEqualTo(Result.ok(3));
  }

  @SeededTest
  void initsThatRaceWhileBrokersAreStillMeetingMakeOneCluster(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes =
        IntStream.range(0, 7).mapToObj(i -> new MembershipNode(world, "a" + i, "a" + i)).toList();
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).start(nodes.get(i < 4 ? 2 : 4), nodes.get(3));
    }
    List<List<Result<ClusterView>>> answers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      answers.add(nodes.get(i % nodes.size()).send(INIT));
      world.runFor(Duration.ofNanos(world.random().nextLong(i * 20_000 + 1)));
    }
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);

    assertThat(clustersOf(nodes)).hasSize(1);
    assertThat(answers.stream().flatMap(List::stream).filter(Result.Ok.class::isInstance))
        .hasSize(1);
  }

  @SeededTest
  void anInitializerThatIsCutOffBeforeItCanTellAnyoneStillHasNoRival(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 4));
    MembershipNode initializer = nodes.getFirst();
    List<MembershipNode> others = nodes.subList(1, 4);
    world.runFor(MOMENT);
    initializer.send(INIT);
    world.runUntil(initializer::isFormed);
    world.partition(List.of(initializer.machine), MembershipCluster.machines(others));
    world.runFor(WHILE);

    others.forEach(other -> assertThat(failureOf(other.ask(INIT)).isTransient()).isTrue());
    world.heal();
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);
    assertThat(clustersOf(nodes)).hasSize(1);
  }

  @Test
  void anInitializerThatIsCutOffIsRememberedForLongerThanTheDead() {
    var world = new World(1);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 4));
    MembershipNode initializer = nodes.getFirst();
    world.runFor(MOMENT);
    initializer.send(INIT);
    world.runUntil(initializer::isFormed);
    initializer.machine.cutPower();

    world.runFor(Duration.ofMinutes(70));
    nodes.getLast().ask(INIT);
    initializer.start(nodes.getLast());

    assertThat(clustersOf(nodes)).hasSize(1);
  }

  @SeededTest
  void theTwoSidesOfAPartitionDoNotEachInitializeACluster(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.start(world, "a", 7);
    world.runFor(MOMENT);
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 3)),
        MembershipCluster.machines(nodes.subList(3, 7)));
    world.runFor(WHILE);

    nodes.getFirst().ask(INIT);
    nodes.getLast().ask(INIT);

    // One side lacks most of the brokers, and the other the seed.
    assertThat(clustersOf(nodes)).isEmpty();
    world.heal();
    world.runFor(WHILE);
    nodes.getLast().ask(INIT);
    assertThat(clustersOf(nodes)).hasSize(1);
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);
  }

  @SeededTest
  void norDoTwoSetsWithTheSameSeedsThatHaveNeverMet(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes =
        IntStream.range(0, 7).mapToObj(i -> new MembershipNode(world, "a" + i, "a" + i)).toList();
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 3)),
        MembershipCluster.machines(nodes.subList(3, 7)));
    nodes.forEach(node -> node.start(nodes.get(0), nodes.get(3), nodes.get(4)));
    world.runFor(WHILE);

    nodes.getFirst().ask(INIT);
    nodes.getLast().ask(INIT);

    assertThat(clustersOf(nodes)).hasSize(1);
    world.heal();
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);
  }

  @SeededTest
  void norDoesASeedThatBothSidesHaveMetCountForBoth(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes =
        IntStream.range(0, 7).mapToObj(i -> new MembershipNode(world, "a" + i, "a" + i)).toList();
    MembershipNode[] seeds = {nodes.get(0), nodes.get(3), nodes.get(4)};
    nodes.subList(0, 4).forEach(node -> node.start(seeds));
    world.runFor(MOMENT);
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 3)),
        MembershipCluster.machines(nodes.subList(3, 7)));
    nodes.subList(4, 7).forEach(node -> node.start(seeds));
    world.runFor(WHILE);

    nodes.getFirst().ask(INIT);
    nodes.getLast().ask(INIT);

    assertThat(clustersOf(nodes)).hasSize(1);
  }

  @SeededTest
  void aRestartDoesNotLetTheSideWithoutTheSeedsInitializeARival(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes =
        IntStream.range(0, 7).mapToObj(i -> new MembershipNode(world, "a" + i, "a" + i)).toList();
    MembershipNode[] seeds = {nodes.get(0), nodes.get(3), nodes.get(4)};
    List<MembershipNode> few = nodes.subList(0, 3);
    nodes.forEach(node -> node.start(seeds));
    world.runFor(MOMENT);
    world.partition(
        MembershipCluster.machines(few), MembershipCluster.machines(nodes.subList(3, 7)));
    world.runFor(WHILE);
    nodes.getLast().ask(INIT);

    few.forEach(node -> node.machine.kill());
    few.forEach(node -> node.start(seeds));
    world.runFor(WHILE);

    assertThat(failureOf(nodes.getFirst().ask(INIT)).message()).contains("1 of the 3 seeds");
    assertThat(clustersOf(nodes)).hasSize(1);
  }

  @SeededTest
  void norDoesARestartLetSeedsThatAgreedToOneInitAgreeToAnother(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 7));
    List<MembershipNode> seeds = nodes.subList(4, 7);
    nodes.forEach(node -> node.machine.kill());
    nodes.forEach(node -> node.start(seeds.toArray(MembershipNode[]::new)));
    world.runFor(WHILE);
    nodes.getFirst().send(INIT);
    world.runUntil(nodes.getFirst()::isFormed);
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 4)), MembershipCluster.machines(seeds));

    seeds.forEach(node -> node.machine.cutPower());
    seeds.forEach(node -> node.start(seeds.toArray(MembershipNode[]::new)));
    world.runFor(WHILE);
    nodes.getLast().ask(INIT);

    assertThat(clustersOf(nodes)).hasSize(1);
    world.heal();
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);
  }

  @SeededTest
  void norDoesTheRestartOfTheOneSeedThatTwoSetsShare(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 7));
    MembershipNode[] seeds = {nodes.get(1), nodes.get(3), nodes.get(4)};
    nodes.forEach(node -> node.machine.kill());
    nodes.subList(0, 4).forEach(node -> node.start(seeds));
    world.runFor(WHILE);
    nodes.getFirst().send(INIT);
    world.runUntil(nodes.getFirst()::isFormed);
    world.partition(
        MembershipCluster.machines(nodes.subList(0, 3)),
        MembershipCluster.machines(nodes.subList(3, 7)));

    nodes.get(3).machine.cutPower();
    nodes.subList(3, 7).forEach(node -> node.start(seeds));
    world.runFor(WHILE);
    nodes.getLast().ask(INIT);

    assertThat(clustersOf(nodes)).hasSize(1);
  }

  @Test
  void anInitializerThatIsGoneForGoodIsNamedWithTheWayOut() {
    var world = new World(1);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 4));
    List<MembershipNode> others = nodes.subList(1, 4);
    nodes.forEach(node -> node.machine.kill());
    nodes.forEach(node -> node.start(others.getFirst()));
    world.runFor(WHILE);
    nodes.getFirst().send(INIT);
    world.runUntil(nodes.getFirst()::isFormed);
    nodes.getFirst().machine.cutPower();
    world.runFor(WHILE);

    assertThat(failureOf(others.getLast().ask(INIT)).message())
        .contains("Broker " + nodes.getFirst().broker().id(), "empty");
    others.forEach(node -> node.machine.cutPower());
    others.forEach(node -> node.machine.wipe());
    others.forEach(node -> node.start(others.getFirst()));
    world.runFor(WHILE);

    assertThat(others.getLast().ask(INIT)).isInstanceOf(Result.Ok.class);
  }

  @SeededTest
  void newcomersThatMeetEachOtherFirstDoNotInitializeARivalToTheirSeed(long seed) {
    var world = new World(seed);
    MembershipNode member = MembershipCluster.form(world, "a", 3).getFirst();
    List<MembershipNode> newcomers =
        IntStream.range(0, 3).mapToObj(i -> new MembershipNode(world, "b" + i, "b" + i)).toList();
    for (MembershipNode newcomer : newcomers) {
      world.setLatency(member.machine, newcomer.machine, MOMENT.dividedBy(6), MOMENT.dividedBy(5));
      newcomer.start(member, newcomers.getFirst());
    }
    world.runFor(MOMENT.dividedBy(3));

    assertThat(failureOf(newcomers.getLast().ask(INIT)).code()).isEqualTo(ErrorCode.CONFLICT);
    world.runFor(WHILE);
    assertThat(clustersOf(newcomers)).containsExactly(member.view().map().id());
  }

  @SeededTest
  void aPowerCutAtTheInitializerLeavesOneClusterOrNone(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = byDisk(MembershipCluster.start(world, "a", 3));
    MembershipNode initializer = nodes.getFirst();
    world.runFor(MOMENT);
    initializer.send(INIT);
    world.runFor(Duration.ofNanos(world.random().nextLong(5_000_000)));
    initializer.machine.cutPower();
    initializer.start(nodes.getLast());
    world.runFor(WHILE);
    nodes.getLast().ask(INIT);
    world.runUntil(() -> allSeeEachOther(nodes), WHILE);

    assertThat(clustersOf(nodes)).hasSize(1);
  }
}
