package dev.keel.broker.raft;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.simulator.Drive;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The restart rule on real storage: a replica that may have lost writes counts only once admitted.
 */
class RestoredReplicaTest {
  private static final VnodeId GROUP = new VnodeId(0);

  private final RaftCluster cluster = RaftCluster.of(1).startAll();
  private final RaftMachine witness = cluster.nodes.get(0);
  private final RaftMachine restored = cluster.nodes.get(1);
  private final RaftMachine bystander = cluster.nodes.get(2);

  @Test
  void aGroupWaitsForTheOnlyIntactHolderOfACommandAndThenKeepsIt() {
    commitOnTwoAndRestoreOne();

    assertThat(cluster.leader(GROUP)).isEmpty();
    assertThat(awaitedBy(bystander)).isEqualTo(Map.of(GROUP, List.of(witness.disk())));
    assertThat(awaitedBy(restored)).isEqualTo(awaitedBy(bystander));

    cluster.start(witness);
    cluster.commit(GROUP, 1, 0);
    cluster.converge(GROUP);

    assertThat(restored.replica(GROUP).stateMachine().ids()).hasSize(4);
    assertThat(awaitedBy(bystander)).isEmpty();
  }

  @Test
  void aDiskThatIsGivenUpEndsTheWaitInAFarLaterTerm() {
    commitOnTwoAndRestoreOne();
    Term lost = cluster.history(GROUP).latestTerm();

    cluster.transport.giveUp(witness);
    cluster.world.runUntil(cluster::allAreLed, ofSeconds(2));

    assertThat(cluster.history(GROUP).latestTerm().hasJumpedSince(lost)).isTrue();
  }

  @Test
  void aMinorityIsNotSaidToWaitByTheRule() {
    cluster.others(bystander).forEach(cluster::kill);
    cluster.world.runFor(ofSeconds(5));

    assertThat(awaitedBy(bystander)).isEmpty();
  }

  @Test
  void anAdmissionOutlastsAKillThoughNoLeaderIsLeftToRepeatIt() {
    restartIn(restored, new Tenure(5));
    cluster.world.runFor(ofSeconds(1));

    cluster.nodes.forEach(cluster::kill);
    cluster.others(witness).forEach(cluster::start);

    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void afterAPowerCutOfAllEachIsAdmittedWithNoJumpInTerms() {
    cluster.commit(GROUP, 3, 0);

    cluster.nodes.forEach(node -> restartIn(node, new Tenure(5)));
    cluster.world.runFor(ofSeconds(3));

    assertThat(cluster.hasAllVoters(GROUP)).isTrue();
    assertThat(cluster.history(GROUP).latestTerm().hasJumpedSince(Term.NONE)).isFalse();
    cluster.kill(witness);
    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void aVoterThatIsCaughtUpInASupersededTenureIsToldSoAndCountsAsMissing() {
    restartIn(restored, new Tenure(5));
    cluster.world.runFor(ofSeconds(1));

    restartIn(restored, new Tenure(4));
    cluster.world.runFor(ofSeconds(1));

    assertThat(restored.supersededBy()).isEqualTo(new Tenure(5));
    assertThat(cluster.hasAllVoters(GROUP)).isFalse();
  }

  @Test
  void aNewcomerInALaterTenureCountsAsSoonAsItIsAVoter() {
    RaftMachine newcomer = cluster.addNode();
    newcomer.beginTenure(new Tenure(5));
    cluster.start(newcomer);
    cluster.plan(GROUP, newcomer, bystander);
    cluster.finishMove(GROUP);

    cluster.kill(witness);

    cluster.commit(GROUP, 1, 0);
  }

  @Test
  void aReplicaThatHasLeftNeverCountsAsEmptyForThoseThatMissedItsMove() {
    RaftMachine newcomer = cluster.addNode();
    cluster.start(newcomer);
    cluster.kill(bystander);
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.plan(GROUP, newcomer, witness);
    cluster.finishMove(GROUP);
    cluster.commit(GROUP, 3, 0);
    cluster.kill(newcomer);

    restoreWithoutWitness(backup);
    cluster.inform(bystander);
    cluster.transport.giveUp(witness);
    cluster.world.runFor(ofSeconds(5));

    assertThat(cluster.leader(GROUP)).isEmpty();
    cluster.start(newcomer);
    cluster.converge(GROUP);
  }

  @Test
  void aLearnerThatAppliedLostCommandsBeginsAgain() {
    RaftMachine newcomer = cluster.addNode();
    cluster.start(newcomer);
    cluster.kill(bystander);
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.commit(GROUP, 3, 0);
    cluster.plan(GROUP, newcomer, witness);
    cluster.nodes.forEach(cluster::inform);
    cluster.order(witness, GROUP, requireNonNull(cluster.replicaSet(GROUP).move()));
    cluster.world.runUntil(() -> newcomer.replica(GROUP).stateMachine().ids().size() == 3);

    restoreWithoutWitness(backup);
    cluster.transport.giveUp(witness);
    cluster.finishMove(GROUP);

    assertThat(cluster.replicaSet(GROUP).disks()).contains(newcomer.disk());
    assertThat(newcomer.replica(GROUP).stateMachine().ids()).isEmpty();
  }

  private void commitOnTwoAndRestoreOne() {
    cluster.kill(bystander);
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.commit(GROUP, 3, 0);
    restoreWithoutWitness(backup);
  }

  private void restoreWithoutWitness(Drive.Copy backup) {
    cluster.kill(witness);
    restored.machine().drive().restore(backup);
    restartIn(restored, new Tenure(5));
    cluster.start(bystander);
    cluster.world.runFor(ofSeconds(10));
  }

  private void restartIn(RaftMachine node, Tenure tenure) {
    node.machine().cutPower();
    node.beginTenure(tenure);
    cluster.start(node);
  }

  private Map<VnodeId, List<DiskId>> awaitedBy(RaftMachine node) {
    RecordingCallback<Map<VnodeId, List<DiskId>>> awaited = new RecordingCallback<>();
    node.tell(raft -> awaited.ok(raft.awaitedDisks()));
    return cluster.await(awaited).value();
  }
}
