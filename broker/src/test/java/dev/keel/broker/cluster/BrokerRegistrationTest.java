package dev.keel.broker.cluster;

import static dev.keel.broker.cluster.MembershipCluster.WHILE;
import static dev.keel.broker.cluster.MembershipCluster.allSeeEachOther;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest.Register;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

class BrokerRegistrationTest {
  private static List<MembershipNode> formWithRoot(World world, String prefix) {
    List<MembershipNode> nodes = new ArrayList<>(MembershipCluster.form(world, prefix, 3));
    nodes.getFirst().leadRoot();
    return nodes;
  }

  private static boolean allRostersShow(List<MembershipNode> nodes) {
    Set<Broker> brokers = nodes.stream().map(MembershipNode::broker).collect(Collectors.toSet());
    return allSeeEachOther(nodes)
        && nodes.stream().allMatch(node -> Set.copyOf(node.view().map().roster()).equals(brokers));
  }

  @SeededTest
  void aLateJoinerIsPutOnTheRosterAndTheRingStaysAsItWas(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = formWithRoot(world, "a");
    Ring ring = nodes.getFirst().view().map().ring();

    MembershipNode late = new MembershipNode(world, "late", "late").start(nodes.getLast());
    nodes.add(late);
    world.runUntil(() -> allRostersShow(nodes), Duration.ofSeconds(1));

    assertThat(late.view().map().epoch()).isEqualTo(2);
    assertThat(late.view().map().ring()).isEqualTo(ring);
  }

  @SeededTest
  void aBrokerThatMovedHasItsNewAddressNoted(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = formWithRoot(world, "a");

    nodes.getLast().machine.kill();
    nodes.getLast().moveToPort(9000);
    nodes.getLast().start();

    world.runUntil(() -> allRostersShow(nodes), Duration.ofSeconds(1));
  }

  @SeededTest
  void aWipedBrokerGetsItsNameBackButNoneOfItsOldDisksDuties(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = formWithRoot(world, "a");
    MembershipNode wiped = nodes.getLast();
    DiskId lost = wiped.disk();

    wiped.machine.wipe();
    wiped.start(nodes.getFirst());
    world.runUntil(() -> allRostersShow(nodes), WHILE);

    assertThat(nodes.getFirst().view().isUp(lost)).isFalse();
    assertThat(wiped.view().map().root().disks()).contains(lost).doesNotContain(wiped.disk());
  }

  @SeededTest
  void aNewDiskAtTheOldOnesAddressHasItsNameAtOnce(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);
    MembershipNode root = nodes.getFirst();
    MembershipNode wiped = nodes.getLast();
    root.leadRoot();

    wiped.machine.wipe();
    wiped.start(root);

    world.runUntil(
        () -> root.view().map().roster().contains(wiped.broker()), Duration.ofSeconds(1));
  }

  @SeededTest
  void aDiskThatHasNotPassedTheRollbackCheckCannotTakeItsNameBack(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 5);
    MembershipNode root = nodes.getFirst();
    MembershipNode restored = nodes.getLast();
    root.leadRoot();
    var backup = restored.machine.drive().copy();
    restored.machine.wipe();
    Broker successor = restored.start(root).broker();
    world.runUntil(() -> root.view().map().roster().contains(successor), WHILE);
    world.runFor(WHILE);

    restored.machine.drive().restore(backup);
    world.partition(List.of(restored.machine), MembershipCluster.machines(nodes.subList(1, 4)));
    restored.start(root);
    world.runFor(WHILE);

    assertThat(root.view().map().roster()).contains(successor);
  }

  @SeededTest
  void aNewDiskCannotTakeTheNameOfALiveBroker(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = formWithRoot(world, "a");

    for (MembershipNode owner : nodes) {
      String name = owner.broker().id().value();
      MembershipNode impostor = new MembershipNode(world, "other-" + name, name).start(owner);
      world.runFor(WHILE);
      var refusal =
          MembershipCluster.failureOf(
              nodes.getFirst().ask(new Register(impostor.broker(), true, 0, 0, List.of())));
      assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
    }

    assertThat(allRostersShow(nodes)).isTrue();
  }

  @SeededTest
  void aBrokerWhoseSeedsAreOfAnotherClusterSaysSoOnlyIfItFindsNoneOfItsOwn(long seed) {
    var world = new World(seed);
    List<MembershipNode> ours = formWithRoot(world, "a");
    List<MembershipNode> theirs = formWithRoot(world, "b");
    MembershipNode lost = ours.getLast();

    lost.machine.kill();
    lost.start(theirs.getFirst());
    world.runFor(WHILE);
    assertThat(lost.complaints).isEmpty();

    ours.forEach(node -> node.machine.kill());
    lost.start(theirs.getFirst());
    world.runFor(WHILE);

    assertThat(lost.complaints).extracting(Failure::code).containsExactly(ErrorCode.WRONG_CLUSTER);
    assertThat(theirs).allMatch(node -> node.view().liveness().size() == 3);
  }

  @SeededTest
  void aNewBrokerWithSeedsInTwoClustersJoinsOneAndMixesNothing(long seed) {
    var world = new World(seed);
    List<MembershipNode> left = formWithRoot(world, "a");
    List<MembershipNode> right = formWithRoot(world, "b");

    MembershipNode torn =
        new MembershipNode(world, "torn", "torn").start(left.getLast(), right.getLast());
    world.runFor(WHILE);
    (torn.sees(left.getFirst()) ? left : right).add(torn);

    for (List<MembershipNode> cluster : List.of(left, right)) {
      assertThat(allRostersShow(cluster)).isTrue();
      assertThat(cluster).allMatch(node -> node.view().liveness().size() == cluster.size());
    }
  }
}
