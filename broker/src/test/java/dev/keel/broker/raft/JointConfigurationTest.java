package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.RaftEntryPayload.MembershipChange;
import dev.keel.raft.core.RaftRpc;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes in the zones a, b and c. The group begins on a1, b1 and c1, and a1 leads it. */
class JointConfigurationTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1);
  private final RaftMachine a1 = cluster.nodes.get(0);
  private final RaftMachine b1 = cluster.nodes.get(1);
  private final RaftMachine c1 = cluster.nodes.get(2);
  private final RaftMachine a2 = cluster.addNode();
  private final RaftMachine b2 = cluster.addNode();
  private final List<List<RaftMachine>> zones =
      List.of(List.of(a1, a2), List.of(b1, b2), List.of(c1));

  @BeforeEach
  void begin() {
    cluster.startAll().commit(GROUP, 3, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSwapOutlivesAnyZone(int zone) {
    order(List.of(b2), List.of(b1));

    loseWhenJoint(zones.get(zone));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoesTheGrowthFromThreeToFive(int zone) {
    order(List.of(a2, b2), List.of());

    loseWhenJoint(zones.get(zone));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoesTheReturnToThree(int zone) {
    growToFive();
    order(List.of(), List.of(a2, b1));

    loseWhenJoint(zones.get(zone));
  }

  @Test
  void aLeaderThatIsToLeaveHandsOverToAVoterThatStays() {
    growToFive();

    order(List.of(), List.of(a1, b1));
    cluster.finishMove(GROUP);

    assertThat(cluster.history(GROUP).leaders()).containsExactly(a1.disk(), c1.disk());
  }

  @Test
  void noVoterIsRemovedWhileThoseThatWouldRemainHaveNoMajority() {
    growToFive();
    cluster.kill(a2);
    cluster.kill(b2);
    cluster.world.runFor(ofMillis(300));

    order(List.of(), List.of(b1, c1));
    cluster.world.runFor(ofSeconds(2));

    cluster.commit(GROUP, 1, 0);
    cluster.start(a2);
    cluster.finishMove(GROUP);
  }

  @Test
  void aJointConfigurationOutlastsASnapshotAndAPowerCutAndCanBeUndone() {
    order(List.of(a2), List.of(a1));
    awaitJoint();
    // No voter is given up for a silent newcomer, so the group stays joint.
    cluster.kill(a2);
    cluster.world.runFor(ofSeconds(2));
    cluster.commit(GROUP, 2_100, 0);
    cluster.nodes.forEach(node -> node.machine().cutPower());

    List.of(b1, c1).forEach(cluster::start);
    cluster.world.runFor(ofSeconds(3));
    cluster.commit(GROUP, 1, 0);
    cluster.start(a1);
    cluster.callOff(GROUP);
    cluster.finishMove(GROUP);

    assertThat(cluster.replicaSet(GROUP).disks()).containsExactly(a1.disk(), b1.disk(), c1.disk());
    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
  }

  private void growToFive() {
    order(List.of(a2, b2), List.of());
    cluster.finishMove(GROUP);
  }

  private void order(List<RaftMachine> in, List<RaftMachine> out) {
    cluster.plan(GROUP, in, out);
    cluster.nodes.forEach(cluster::inform);
    cluster.order(a1, GROUP, requireNonNull(cluster.replicaSet(GROUP).move()));
  }

  private void loseWhenJoint(List<RaftMachine> zone) {
    awaitJoint();
    zone.forEach(node -> node.machine().cutPower());
    cluster.world.runFor(ofSeconds(3));

    cluster.commit(GROUP, 1, 0);
  }

  /** Returns with the entry on its way to the followers. */
  private void awaitJoint() {
    cluster.transport.hold(
        packet ->
            packet.message() instanceof RaftRpc.AppendEntries append
                && append.entries().stream()
                    .anyMatch(
                        entry ->
                            entry.payload() instanceof MembershipChange change
                                && change.after().isJoint()));
    List<FaultyRaftTransport.Packet> held = new ArrayList<>();
    cluster.world.runUntil(() -> held.addAll(cluster.transport.takeHeld()));
    cluster.transport.heal();
    held.forEach(cluster.transport::deliver);
  }
}
