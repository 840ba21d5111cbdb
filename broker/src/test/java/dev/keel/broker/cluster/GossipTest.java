package dev.keel.broker.cluster;

import static dev.keel.broker.cluster.MembershipCluster.MOMENT;
import static dev.keel.broker.cluster.MembershipCluster.WHILE;
import static dev.keel.broker.cluster.MembershipCluster.allSeeEachOther;
import static dev.keel.broker.cluster.MembershipCluster.machines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class GossipTest {
  private static final Duration AT_ONCE = Duration.ofMillis(10);

  private static boolean noneSees(List<MembershipNode> nodes, MembershipNode other) {
    return nodes.stream().noneMatch(node -> node.sees(other));
  }

  private static boolean neverGaveUpOnAnyone(MembershipNode node) {
    return node.announced.stream()
        .allMatch(view -> view.liveness().values().stream().allMatch(BrokerLiveness::up));
  }

  @SeededTest
  void aDeadBrokerIsNoticedAndItsNextBootIsKnownAtOnce(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);
    MembershipNode victim = nodes.getLast();

    victim.machine.cutPower();
    world.runUntil(() -> noneSees(nodes.subList(0, 2), victim), Duration.ofSeconds(4));
    victim.start();

    world.runUntil(() -> allSeeEachOther(nodes), AT_ONCE);
  }

  @SeededTest
  void afterAPowerCutOfAllTheRosterOnDiskStandsInForSeeds(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 5);
    ClusterMap map = nodes.getFirst().view().map();

    nodes.forEach(node -> node.machine.cutPower());
    nodes.forEach(node -> assertThat(node.start().view().map()).isEqualTo(map));

    world.runUntil(() -> allSeeEachOther(nodes), AT_ONCE);
  }

  @SeededTest
  void theBootOfARestoredDiskPrevailsOverThoseItForgot(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);
    MembershipNode restored = nodes.getLast();
    Bytes backup = restored.machine.disk().readAll("identity").orElseThrow();
    for (int boots = 0; boots < 3; boots++) {
      restored.machine.kill();
      restored.start();
      world.runFor(MOMENT);
    }

    restored.machine.kill();
    restored.machine.disk().replace("identity", backup);
    restored.start();

    world.runUntil(() -> allSeeEachOther(nodes), AT_ONCE);
  }

  @SeededTest
  void aPausedBrokerComesBackAndBlamesNobody(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);
    MembershipNode sleeper = nodes.getLast();

    sleeper.machine.pause();
    world.runFor(WHILE);
    assertThat(noneSees(nodes.subList(0, 2), sleeper)).isTrue();
    sleeper.machine.resume();
    world.runUntil(() -> allSeeEachOther(nodes), Duration.ofSeconds(1));
    world.runFor(WHILE);

    assertThat(sleeper).matches(GossipTest::neverGaveUpOnAnyone);
  }

  @SeededTest
  void twoBrokersThatCannotTalkAreVouchedForByAThird(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 3);

    world.partition(List.of(nodes.get(0).machine), List.of(nodes.get(1).machine));
    List<Long> before = incarnationsOf(nodes);
    world.runFor(Duration.ofSeconds(30));

    assertThat(nodes).allMatch(GossipTest::neverGaveUpOnAnyone);
    assertThat(incarnationsOf(nodes)).isEqualTo(before);
  }

  @SeededTest
  void aSlowBrokerLearnsToDoubtItselfAndStopsSuspectingOthers(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 5);
    List<MembershipNode> healthy = nodes.subList(0, 4);
    var lag = Duration.ofMillis(220);
    healthy.forEach(node -> world.setLatency(node.machine, nodes.getLast().machine, lag, lag));
    world.runFor(WHILE);

    List<Long> before = incarnationsOf(healthy);
    world.runFor(WHILE);

    assertThat(incarnationsOf(healthy)).isEqualTo(before);
  }

  private static List<Long> incarnationsOf(List<MembershipNode> nodes) {
    return nodes.stream().map(MembershipNode::incarnation).toList();
  }

  @SeededTest
  void theSidesOfAPartitionFindEachOtherAgainAndCatchUpOnLeaders(long seed) {
    var world = new World(seed);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", 6);
    List<MembershipNode> left = nodes.subList(0, 3);
    List<MembershipNode> right = nodes.subList(3, 6);
    world.partition(machines(left), machines(right));
    LeaderHint newer = claimLead(left.getFirst(), 3);
    claimLead(right.getFirst(), 2);
    world.runFor(WHILE);
    assertThat(right).allMatch(far -> noneSees(left, far));

    world.heal();

    world.runUntil(
        () ->
            allSeeEachOther(nodes)
                && nodes.stream().allMatch(node -> node.view().leaders().equals(List.of(newer))),
        Duration.ofSeconds(3));
    for (MembershipNode node : left) {
      assertThat(node.announced).allMatch(view -> view.isUp(left.getFirst().disk()));
    }
  }

  @Test
  void fiftyBrokersConvergeAndThenEachWorksNoHarderThanAmongFive() {
    assertThat(idleBytesPerBroker(50)).isLessThan(2 * idleBytesPerBroker(5));
  }

  private static long idleBytesPerBroker(int brokers) {
    var world = new World(1);
    List<MembershipNode> nodes = MembershipCluster.form(world, "a", brokers);
    world.runFor(WHILE);
    long before = bytesSentBy(nodes);
    world.runFor(Duration.ofSeconds(30));
    assertThat(nodes).allMatch(GossipTest::neverGaveUpOnAnyone);
    return (bytesSentBy(nodes) - before) / brokers;
  }

  private static long bytesSentBy(List<MembershipNode> nodes) {
    return machines(nodes).stream().mapToLong(Machine::bytesSent).sum();
  }

  @Test
  void aSeedRunTwiceGivesTheSameTrace() {
    assertThat(traceOfForming()).isEqualTo(traceOfForming());
  }

  private static long traceOfForming() {
    var world = new World(1);
    MembershipCluster.form(world, "a", 7).getLast().machine.kill();
    world.runFor(WHILE);
    return world.traceHash();
  }

  private static LeaderHint claimLead(MembershipNode node, long term) {
    var hint = new LeaderHint(new VnodeId(1), new Term(term), node.disk());
    node.running().membership().leaderIs(hint);
    return hint;
  }
}
