package dev.keel.lab.cluster.scenario.vnodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.json.ClusterJson;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The root has lost its majority, and an operator recovers it. */
class RootRecoveryTest {
  private final LostRoot story = new LostRoot(1);
  private final SimCluster cluster = story.cluster;

  @Test
  void brokersJoinAndAreReplacedAgain() {
    String token = story.createToken("billing");
    cluster.runFor(ofSeconds(1));
    Term before = rootTerm();
    story.lose();
    SimBroker newcomer = cluster.addBroker();
    cluster.runFor(ofSeconds(5));
    assertThat(ClusterJson.of(cluster.await(cluster.admin().clusterStatus())).problems())
        .anyMatch(problem -> problem.advice().contains("keel cluster recover root"));

    RootRecoveryPlan plan = story.recover();

    assertThat(plan.silent()).hasSameElementsAs(story.doomed.stream().map(SimBroker::id).toList());
    cluster.awaitStatus(status -> status.view().map().roster().size() == 10);
    assertThat(story.awaitHealth().brokerNamed(newcomer.id())).isPresent();
    assertThat(rootTerm().value()).isGreaterThan(before.value() + 1_000_000);
    assertThat(story.accepting(token)).hasSize(10);
    assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(2);
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");
  }

  @Test
  void withoutAcceptingLossNothingChanges() {
    story.lose();

    assertThat(cluster.await(cluster.admin().recoverRoot(false)).silent()).hasSize(3);

    story.doomed.forEach(SimBroker::start);
    assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(2);
    assertThat(Era.of(story.map().epoch())).isEqualTo(Era.FIRST);
  }

  @Test
  void aRootThatHasALeaderIsNotRecovered() {
    story.doomed.removeLast();
    story.lose();

    assertThat(cluster.awaitFailure(cluster.admin().recoverRoot(true)).message())
        .contains("has a leader");
  }

  @Test
  void aMinorityCannotRecoverIt() {
    story.doomed.addAll(story.survivors().subList(0, 3));
    story.lose();

    Failure failure = cluster.awaitFailure(cluster.admin().recoverRoot(true));

    assertThat(failure.message()).contains("Only 6 of the 12 brokers");
    assertThat(failure.isRefusal()).isTrue();
  }

  @Test
  void noReplicaOfItNeedSurvive() {
    String token = story.createToken("billing");
    cluster.runFor(ofSeconds(1));
    story.doomed.addAll(story.rootReplicas.subList(3, 5));
    story.lose();

    story.recover();

    story.awaitHealth();
    assertThat(story.accepting(token)).hasSize(7);
    assertThat(cluster.await(story.tokens().list())).hasSize(1);
  }

  @Test
  void oldReplicasThatRestartFollowTheNewRoot() {
    story.lose();
    story.recover();

    story.doomed.forEach(SimBroker::start);

    assertAllTwelveFollowOneRoot();
  }

  /** They are a majority of the old root, and wake with its leader and a request to act on. */
  @Test
  void soDoOldReplicasThatWereOnlyFrozen() {
    story.doomed.forEach(broker -> broker.machine().pause());
    var drain =
        cluster
            .newClient(List.of(story.doomed.getFirst().address()))
            .keel()
            .admin()
            .drainBroker(story.vnodeReplicas.getLast().toString());
    cluster.runFor(ofSeconds(8));
    story.recover();

    story.doomed.forEach(broker -> broker.machine().resume());
    cluster.runUntil(drain::isDone);

    assertAllTwelveFollowOneRoot();
  }

  @Test
  void frozenOnesThatTheNewRootHasDroppedAsLostJoinAgainWithoutARestart() {
    story.doomed.forEach(broker -> broker.machine().pause());
    cluster.runFor(ofSeconds(8));
    story.recover();
    cluster.awaitStatus(status -> status.view().map().roster().size() == 9);

    story.doomed.forEach(broker -> broker.machine().resume());

    assertAllTwelveFollowOneRoot();
  }

  static IntStream moments() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("moments")
  @Reaches(inSomeCase = Mark.ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE)
  void itCanBeRunAgainAfterAPowerCutAtAnyStep(int moment) {
    String revoked = story.createToken("billing");
    cluster.await(story.tokens().revoke("billing"));
    story.lose();
    interrupt(moment);

    story.survivors().forEach(broker -> broker.machine().cutPower());
    story.survivors().forEach(SimBroker::start);
    recoverUnlessItHasALeader();

    story.awaitHealth();
    assertThat(story.accepting(revoked)).isEmpty();
    assertThat(story.stopped()).isEmpty();
  }

  /** The broker that ran it may have saved its map and told nobody. */
  @ParameterizedTest
  @MethodSource("moments")
  @Reaches(inSomeCase = Mark.ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE)
  void aBrokerThatDiedInItsMidstDoesNotUndoTheNextOne(int moment) {
    story.lose();
    SimBroker first = interrupt(moment);
    first.machine().cutPower();
    recoverUnlessItHasALeader();
    assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(2);

    first.start();
    story.doomed.forEach(SimBroker::start);

    assertThat(assertAllTwelveFollowOneRoot().ring().vnodes()).hasSize(2);
  }

  @Test
  @Reaches(Mark.ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE)
  void oneThatWasBegunIsFinishedEvenIfTheOldRootReturns() {
    story.lose();
    interrupt(0).restart();
    story.doomed.forEach(SimBroker::start);
    cluster.runFor(ofSeconds(20));

    story.recover();

    assertAllTwelveFollowOneRoot();
  }

  @Test
  @Reaches(Mark.ROOT_RECOVERY_FOLLOWS_AN_UNFINISHED_ONE)
  void twoOperatorsAtOnceLeaveOneRoot() {
    story.lose();
    // The first recovery has most of its promises when the second begins.
    cluster
        .world()
        .tap(
            sent -> {
              if (LostRoot.isTo(story.survivors().getLast(), sent)
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof Request.SurveyRoot survey
                  && Era.FIRST.next().equals(survey.promise())) {
                sent.hold(ofSeconds(1));
              }
            });
    SimClient operators = cluster.newClient();
    List<Result<RootRecoveryPlan>> answers = new ArrayList<>();
    operators
        .loop()
        .execute(
            () -> {
              var pool =
                  ConnectionPool.ofClient(
                      operators.loop(),
                      operators.network(),
                      cluster.bootstrapToken(),
                      PeerDirectory.of(() -> null));
              for (int i = 0; i < 2; i++) {
                Address broker = story.survivors().get(i).address();
                operators
                    .loop()
                    .schedule(
                        ofMillis(500L * i),
                        () -> pool.call(broker, new Request.RecoverRoot(true), answers::add));
              }
            });
    cluster.runUntil(() -> answers.size() == 2);
    assertThat(answers).filteredOn(Result.Ok.class::isInstance).hasSizeLessThan(2);

    recoverUnlessItHasALeader();
    story.doomed.forEach(SimBroker::start);

    assertAllTwelveFollowOneRoot();
  }

  /** Runs a recovery up to a moment after its promises are asked for, and says where it runs. */
  private SimBroker interrupt(int moment) {
    SimClient operator = cluster.newClient();
    var unused = operator.keel().clusterAdmin().recoverRoot(true);
    List<SimBroker> running = new ArrayList<>();
    story.awaitArrival(
        (sent, frame) ->
            frame instanceof Frame.Call call
                && call.request() instanceof Request.SurveyRoot survey
                && survey.promise() != null
                && running.addAll(
                    cluster.brokers().stream()
                        .filter(broker -> sent.from().equals(broker.machine().name()))
                        .toList()));
    operator.machine().kill();
    SimBroker broker = running.getFirst();
    if (moment > 0) {
      cluster.runUntil(() -> broker.savedMap().root().recovery() != null || moment == 1);
      cluster.runFor(Duration.ofNanos(100_000L * (moment - 2) * (moment - 2) * moment));
    }
    return broker;
  }

  private void recoverUnlessItHasALeader() {
    cluster.runFor(ofSeconds(10));
    var recovery = cluster.admin().recoverRoot(true);
    cluster.runUntil(recovery::isDone);
    if (recovery.isCompletedExceptionally()) {
      assertThat(recovery.exceptionNow()).hasMessageContaining("has a leader");
    }
  }

  private ClusterMap assertAllTwelveFollowOneRoot() {
    cluster.runFor(ofSeconds(30));
    ClusterMap map = story.awaitHealth();
    assertThat(story.stopped()).isEmpty();
    assertThat(map.serving()).hasSize(12);
    assertThat(Era.of(map.epoch())).isNotEqualTo(Era.FIRST);
    assertThat(cluster.brokers()).allMatch(broker -> broker.savedMap().equals(map));
    return map;
  }

  private Term rootTerm() {
    return cluster.await(cluster.admin().freshView()).leaders().stream()
        .filter(hint -> hint.vnode().equals(VnodeId.ROOT))
        .map(LeaderHint::term)
        .findFirst()
        .orElseThrow();
  }
}
