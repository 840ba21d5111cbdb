package dev.keel.broker.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group begins on a, b and c, and a leads it. It loses its majority, and is recovered. */
class RecoveryTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1);
  private final RaftMachine a = cluster.nodes.get(0);
  private final RaftMachine b = cluster.nodes.get(1);
  private final RaftMachine c = cluster.nodes.get(2);
  private final RaftMachine d = cluster.addNode();
  private final RaftMachine e = cluster.addNode();
  private final RaftMachine f = cluster.addNode();

  @BeforeEach
  void begin() {
    cluster.startAll().commit(GROUP, 3, 0);
    cluster.converge(GROUP);
  }

  static IntStream moments() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_100})
  void theGroupGoesOnFromTheSurvivorsLogInAFarLaterTerm(int moreEntries) {
    cluster.commit(GROUP, moreEntries, 0);
    cluster.converge(GROUP);
    Term before = cluster.history(GROUP).latestTerm();
    lose(a, b);

    recover(c, d, e);

    assertWhole(3 + moreEntries, 1);
    assertThat(cluster.history(GROUP).latestTerm().value())
        .isGreaterThan(before.value() + 1_000_000);
  }

  @Test
  void aSurvivorThatLedKeepsEntriesThatItCouldNotCommit() {
    lose(b, c);
    RecordingCallback<Integer> uncommitted = a.replica(GROUP).propose();
    cluster.world.runFor(ofMillis(20));

    recover(a, d, e);

    assertWhole(4, 1);
    assertThat(uncommitted.isOk()).isFalse();
  }

  @Test
  void theNewcomersElectNobodyWithoutTheSurvivor() {
    lose(a, b, c);
    recover(c, d, e);
    cluster.world.runFor(ofSeconds(10));
    assertThat(cluster.leader(GROUP)).isEmpty();

    cluster.start(c);
    cluster.inform(c);

    assertWhole(3, 1);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aPowerCutAtAnyMomentNeitherSkipsNorRepeatsIt(int moment) {
    lose(a, b);
    recover(c, d, e);
    cluster.world.runFor(Duration.ofNanos(25_000L * moment * moment * moment));

    lose(c, d, e);
    List.of(c, d, e).forEach(cluster::start);

    assertWhole(3, 1);
  }

  /**
   * The newcomer is empty, a learner, a joint voter or a voter, and the log's end says the same.
   */
  @ParameterizedTest
  @MethodSource("moments")
  void aMoveThatWasUnderWayIsForgotten(int moment) {
    cluster.plan(GROUP, d, b);
    cluster.nodes.forEach(cluster::inform);
    ReplicaMove move = requireNonNull(cluster.replicaSet(GROUP).move());
    cluster.order(a, GROUP, move);
    cluster.world.runFor(Duration.ofNanos(25_000L * (moment / 2) * moment * moment));
    RaftMachine survivor = moment % 2 == 0 ? c : d;
    lose(a, b, moment % 2 == 0 ? d : c);
    cluster.world.runFor(ofMillis(100));
    int known = survivor.replica(GROUP).stateMachine().ids().size();

    recover(survivor, e, f);
    assertWhole(known, 1);
    cluster.nodes.forEach(node -> cluster.order(node, GROUP, move));
    cluster.world.runFor(ofSeconds(2));

    lose(survivor);
    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void oldReplicasThatReturnDisturbNobodyAndThenDeleteTheirLogs() {
    lose(c);
    cluster.commit(GROUP, 5, 0);
    lose(a, b);
    cluster.start(c);
    recover(c, d, e);

    List.of(a, b).forEach(cluster::start);
    cluster.world.runFor(ofSeconds(5));

    assertWhole(3, 1);
    cluster.nodes.forEach(cluster::inform);
    cluster.world.runFor(ofSeconds(1));
    assertThat(a.raftLogsOnDisk()).isEmpty();
  }

  @Test
  void anOldReplicaCanBeANewcomer() {
    lose(a);
    cluster.world.runFor(ofSeconds(2));

    recover(c, b, d);

    assertWhole(3, 1);
  }

  @Test
  void theGroupMovesAndIsRecoveredAgain() {
    lose(a, b);
    recover(c, d, e);
    assertWhole(3, 1);
    cluster.plan(GROUP, f, d);
    cluster.finishMove(GROUP);
    lose(c);
    cluster.start(c);
    cluster.world.runFor(ofSeconds(2));
    Term before = cluster.history(GROUP).latestTerm();
    lose(e, f);
    cluster.start(a);

    recover(c, a, d);

    assertWhole(4, 2);
    assertThat(cluster.history(GROUP).latestTerm().value())
        .isGreaterThan(before.value() + 1_000_000);
  }

  private void lose(RaftMachine... nodes) {
    List.of(nodes).forEach(node -> node.machine().cutPower());
  }

  private void recover(RaftMachine survivor, RaftMachine... newcomers) {
    cluster.recover(GROUP, survivor, List.of(newcomers));
    cluster.nodes.forEach(cluster::inform);
  }

  /**
   * Commits one more command, which every replica must then have after those that it is to have.
   */
  private void assertWhole(int earlierCommands, int recoveries) {
    cluster.commit(GROUP, 1, 0);
    cluster.converge(GROUP);
    for (var disk : cluster.replicaSet(GROUP).disks()) {
      List<Long> ids = cluster.withDisk(disk).replica(GROUP).stateMachine().ids();
      assertThat(ids).filteredOn(id -> id > 0).hasSize(earlierCommands + 1);
      assertThat(ids).filteredOn(id -> id < 0).hasSize(recoveries);
    }
  }
}
