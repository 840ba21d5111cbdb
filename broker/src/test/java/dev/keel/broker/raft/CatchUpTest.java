package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Disk;
import dev.keel.simulator.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private static final VnodeId BUSY = new VnodeId(0);
  private static final VnodeId IDLE = new VnodeId(1);

  private final RaftCluster cluster = RaftCluster.of(2).startAll();
  private final World world = cluster.world;
  private final RaftMachine leader = cluster.preferred(BUSY);
  private final RaftMachine laggard = cluster.nodes.get(2);

  @Test
  void aReplicaThatMissedManyEntriesInstallsASnapshotAndKeepsIt() {
    cluster.kill(laggard);
    cluster.commit(BUSY, 2_100, 0);

    cluster.start(laggard);
    cluster.converge(BUSY);
    assertThat(laggard.replica(BUSY).stateMachine().restores()).isEqualTo(1);

    world.runFor(ofMillis(200));
    cluster.nodes.forEach(node -> node.machine().cutPower());
    cluster.start(laggard);
    world.runFor(ofMillis(10));
    assertThat(laggard.replica(BUSY).stateMachine().ids()).hasSizeGreaterThan(1_990);
  }

  @Test
  void aChunkIsStoredOnceHoweverManySnapshotsAndRestartsFollow() {
    cluster.kill(laggard);
    cluster.commit(BUSY, 2_100, 0);
    cluster.start(laggard);
    cluster.converge(BUSY);
    Map<Long, Bytes> installed = laggard.raftLogs().chunksOf(BUSY);
    world.runFor(ofMillis(200));
    cluster.kill(laggard);
    cluster.start(laggard);
    cluster.converge(BUSY);

    cluster.commit(BUSY, 2_100, 0);
    cluster.converge(BUSY);

    // The header and the last page have changed, and 2,000 more commands fill four more pages.
    Map<Long, Bytes> taken = laggard.raftLogs().chunksOf(BUSY);
    assertThat(taken).hasSize(installed.size() + 4);
    assertThat(installed.entrySet())
        .filteredOn(taken.entrySet()::contains)
        .hasSize(installed.size() - 2);
  }

  @Test
  void aFewLargeEntriesAlsoEndInASnapshot() {
    cluster.kill(laggard);
    cluster.commit(BUSY, 40, 100_000);

    cluster.start(laggard);
    cluster.converge(BUSY);

    assertThat(laggard.replica(BUSY).stateMachine().restores()).isEqualTo(1);
  }

  @Test
  void aSnapshotCrossesASlowLink() {
    cluster.kill(laggard);
    cluster.commit(BUSY, 2_300, 0);
    cluster.transport.setLatency(ofMillis(120));

    cluster.start(laggard);
    cluster.converge(BUSY);

    assertThat(laggard.replica(BUSY).stateMachine().restores()).isEqualTo(1);
  }

  @Test
  void aBatchThatIsSlowToArriveIsSentOnce() {
    cluster.converge(BUSY);
    cluster.transport.hold(packet -> packet.to().equals(laggard.disk()));

    cluster.commit(BUSY, 1, 1_000);
    world.runFor(ofMillis(400));

    assertThat(cluster.transport.takeHeld())
        .filteredOn(packet -> packet.bytes().length() > 1_000)
        .hasSize(1);
    cluster.transport.heal();
    cluster.converge(BUSY);
  }

  @Test
  void aFollowerThatLagsTooFarIsSentANewSnapshotInPlaceOfEntries() {
    cluster.commit(BUSY, 1, 0);
    cluster.converge(BUSY);
    cluster.transport.hold(
        packet -> packet.to().equals(laggard.disk()) && packet.bytes().length() > 1_000);
    cluster.commit(BUSY, 15, 100_000);
    cluster.transport.heal();
    cluster.converge(BUSY);
    assertThat(laggard.replica(BUSY).stateMachine().restores()).isZero();

    cluster.transport.hold(
        packet -> packet.to().equals(laggard.disk()) && packet.bytes().length() > 1_000);
    cluster.commit(BUSY, 40, 100_000);
    cluster.transport.heal();
    cluster.converge(BUSY);
    assertThat(laggard.replica(BUSY).stateMachine().restores()).isPositive();
  }

  @Test
  void aNewLeaderFindsALaggardsPlaceInFewRoundTrips() {
    cluster.kill(laggard);
    cluster.commit(BUSY, 1_000, 0);
    cluster.kill(leader);

    cluster.start(laggard);

    world.runUntil(() -> laggard.replica(BUSY).stateMachine().ids().size() == 1_000, ofMillis(500));
  }

  @Test
  void anIdleGroupDoesNotKeepTheJournalLong() {
    cluster.commit(IDLE, 3, 0);

    cluster.commit(BUSY, 2_000, 4_000);
    world.runFor(ofSeconds(5));

    assertThat(bytesOn(leader.machine().disk())).isLessThan(2_000 * 4_000 / 3);
    cluster.nodes.forEach(node -> node.machine().cutPower());
    cluster.startAll().groups.forEach(cluster::converge);
  }

  @Test
  void aLongLogThatMustBeRewrittenBecomesASnapshot() {
    cluster.commit(IDLE, 9, 100_000);

    cluster.commit(BUSY, 100, 4_000);
    world.runFor(ofSeconds(5));

    assertThat(bytesOn(leader.machine().disk())).isLessThan(9 * 100_000 / 2);
  }

  @Test
  void aRaftLogWhoseGroupIsNotYetStartedIsKept() {
    cluster.commit(IDLE, 3, 0);
    cluster.converge(IDLE);
    world.runFor(ofMillis(100));
    cluster.kill(laggard);
    laggard.boot();
    cluster.join(laggard, BUSY);

    cluster.commit(BUSY, 2_000, 4_000);
    world.runFor(ofSeconds(5));
    assertThat(bytesOn(laggard.machine().disk())).isLessThan(2_000 * 4_000 / 3);

    cluster.nodes.forEach(node -> node.machine().cutPower());
    // With the other copies gone or down, the commands can come only from the Raft log that was
    // kept.
    leader.machine().wipe();
    cluster.start(leader);
    cluster.start(laggard);
    cluster.converge(IDLE);
  }

  private static long bytesOn(Disk disk) {
    return disk.list().stream().mapToLong(name -> disk.readAll(name).orElseThrow().length()).sum();
  }
}
