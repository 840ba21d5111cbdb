package dev.keel.lab.cluster.scenario.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessToken;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation reaches every broker, whatever fails meanwhile, and tokens need no root to work. */
class TokenRevocationTest {
  private static final Duration LONG_POLL = Duration.ofSeconds(30);

  private final SecuredCluster secured = new SecuredCluster(7);
  private final SimCluster cluster = secured.cluster;
  private final String leaked =
      secured.create("leaked", "produce:topic:*", "consume:topic:*", "consume:group:*");
  private final String kept = secured.create("kept", "consume:topic:*");

  @BeforeEach
  void spreadTheTokens() {
    cluster.createTopic("arrivals");
    cluster.runFor(SecuredCluster.SPREAD);
  }

  @Test
  void revokingEndsOpenStreamsAndRefusesOpenProducers() {
    InternalClient client = secured.clientWith(leaked);
    Producer producer = client.producer();
    cluster.await(producer.send("arrivals", "a", "a1"));
    Reader reader = cluster.await(client.read("arrivals", Start.LATEST));
    GroupConsumer member =
        cluster.await(client.join("billing", List.of("arrivals"), Start.EARLIEST));
    Delivery delivered = cluster.await(member.poll(1, LONG_POLL));
    GroupConsumer withoutKeys =
        cluster.await(client.join("billing", List.of("arrivals"), Start.EARLIEST));
    List<CompletableFuture<?>> polls =
        List.of(
            reader.poll(1, LONG_POLL), member.poll(1, LONG_POLL), withoutKeys.poll(1, LONG_POLL));
    CompletableFuture<Page> other =
        cluster.await(secured.clientWith(kept).read("arrivals", Start.LATEST)).poll(1, LONG_POLL);
    cluster.runFor(Duration.ofSeconds(1));

    secured.revoke("leaked");
    cluster.runFor(SecuredCluster.SPREAD);

    assertThat(polls).allMatch(CompletableFuture::isDone);
    polls.forEach(this::assertUnauthenticated);
    assertUnauthenticated(producer.send("arrivals", "a", "a2"));
    assertUnauthenticated(member.commit(delivered.cursor()));
    cluster.publish("arrivals", "a3");
    assertThat(SimCluster.valuesOf(cluster.await(other).records())).containsExactly("a3");
  }

  @Test
  void aRevocationOutlivesTheRootLeaderThatCommittedIt() {
    SimBroker leader = secured.rootLeader();

    secured.revoke("leaked");
    leader.machine().cutPower();
    cluster.runFor(SecuredCluster.SPREAD);

    cluster.othersThan(leader).forEach(this::assertOnlyLeakedIsRevokedAt);
    assertThat(cluster.await(secured.tokens().list()))
        .extracting(token -> token.policy().name())
        .containsExactly("kept");
  }

  @Test
  void aClientThatMustFindANewLeaderLearnsThatItsTokenIsRevoked() {
    InternalClient client = secured.clientWith(leaked);
    cluster.await(client.admin().describeTopic("arrivals"));
    secured.revoke("leaked");
    cluster.leaderFor("arrivals").machine().kill();
    cluster.runFor(SecuredCluster.SPREAD);

    assertUnauthenticated(client.admin().describeTopic("arrivals"));
  }

  @Test
  void aBrokerThatIsCutOffDeliversNoRecordsToATokenThatMayHaveBeenRevoked() {
    cluster.publish("arrivals", "a1");
    var locate =
        new TopicRequest.Locate(new TopicName("arrivals"), null, StepFunction.ZERO, List.of());
    SimBroker writer = cluster.writerOf("arrivals");
    var reader = new TokenConnection(cluster, writer, Plane.CLIENTS, leaked);
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    SegmentLocation sealed =
        new TokenConnection(cluster, cluster.leaderFor("arrivals"), Plane.CLIENTS, leaked)
            .ask(locate)
            .locations()
            .getFirst();
    LongFunction<Notice.Subscribe> stream =
        number ->
            new Notice.Subscribe(
                number,
                sealed.segment(),
                StepFunction.ZERO,
                sealed.end(),
                null,
                1 << 20,
                sealed.signature());
    assertThat(reader.tell(stream.apply(1))).hasAtLeastOneElementOfType(Notice.Deliver.class);

    cluster.othersThan(writer).forEach(other -> other.machine().pause());
    cluster.runFor(Duration.ofSeconds(6));

    assertThat(reader.subscribe(stream.apply(2))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest(name = "cut off: {0}")
  @ValueSource(booleans = {false, true})
  void noBrokerDescribesItsClusterToARevokedToken(boolean cutOff) {
    SimBroker lone = cluster.othersThan(secured.rootLeader()).getFirst();
    if (cutOff) {
      cutOff(List.of(lone));
    }

    secured.revoke("leaked");
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(secured.answerOf(lone, leaked))
        .as("the refusal, half a minute after the revocation")
        .isNotNull();
  }

  @Test
  void aBrokerThatIsCutOffServesTheBootstrapTokenAndTheOthersOnceItIsBack() {
    SimBroker lone = cluster.othersThan(secured.rootLeader()).getFirst();
    var open = new TokenConnection(cluster, lone, Plane.CLIENTS, kept);
    assertThat(open.call(new ClusterRequest.View())).isNull();

    cutOff(List.of(lone));
    assertThat(open.call(new ClusterRequest.View())).isEqualTo(ErrorCode.MINORITY);
    assertThat(secured.answerOf(lone, requireNonNull(cluster.bootstrapToken()).reveal())).isNull();

    cluster.world().heal();
    cluster.runFor(SecuredCluster.SPREAD);
    assertThat(open.call(new ClusterRequest.View())).isNull();
  }

  @Test
  void aBrokerThatRestartsOutOfReachNeverServesATokenThatWasRevokedMeanwhile() {
    SimBroker absent = cluster.othersThan(secured.rootLeader()).getFirst();
    absent.machine().kill();
    secured.revoke("leaked");
    cutOff(List.of(absent));

    absent.start();

    for (int i = 0; i < 60; i++) {
      assertThat(secured.answerOf(absent, leaked)).isNotNull();
      cluster.runFor(Duration.ofMillis(250));
    }
  }

  @Test
  void aMinorityWithTheRootsMajorityConfirmsNoRevocationThatTheOthersCannotHear() {
    cutOff(rootReplicasWithLeaderFirst().subList(0, 3));

    var revocation = secured.tokens().revoke("leaked");

    assertThat(cluster.awaitFailure(revocation).isTransient()).isTrue();
  }

  @Test
  void norDoesItInTheSecondsBeforeItKnowsThatItIsAMinority() {
    List<SimBroker> side = rootReplicasWithLeaderFirst().subList(0, 3);
    SimBroker beyond =
        cluster.brokers().stream()
            .filter(broker -> !side.contains(broker))
            .findFirst()
            .orElseThrow();
    partition(side);

    var revocation = secured.tokens().revoke("leaked");
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(secured.answerOf(beyond, leaked)).isNull();
    assertThat(revocation)
        .as("a revocation that most brokers have not heard")
        .isCompletedExceptionally();
    assertThat(cluster.awaitFailure(revocation).outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void aConfirmedRevocationHoldsThoughTheRootsReplicasAreCutOffAtOnce() {
    List<SimBroker> root = rootReplicasWithLeaderFirst();

    secured.revoke("leaked");
    cutOff(root.subList(0, 3));

    cluster.brokers().forEach(broker -> assertThat(secured.answerOf(broker, leaked)).isNotNull());
  }

  @Test
  void tokensWorkAmongMostBrokersWithoutTheRootsMajority() {
    List<SimBroker> dead = rootReplicasWithLeaderFirst().subList(0, 3);
    dead.forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.brokers())
        .filteredOn(broker -> !dead.contains(broker))
        .allSatisfy(broker -> assertThat(secured.answerOf(broker, kept)).isNull());
  }

  @Test
  void aPausedBrokerLearnsOfTheRevocationWhenItWakes() {
    SimBroker sleeper = cluster.othersThan(secured.rootLeader()).getFirst();
    var open = new TokenConnection(cluster, sleeper, Plane.CLIENTS, leaked);
    assertThat(open.call(new ClusterRequest.View())).isNull();

    sleeper.machine().pause();
    secured.revoke("leaked");
    cluster.runFor(Duration.ofSeconds(8));
    sleeper.machine().resume();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(open.call(new ClusterRequest.View())).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertOnlyLeakedIsRevokedAt(sleeper);
  }

  @Test
  void aBrokerThatRestartsWithAnOldListNeverServesTheRevokedTokenNorBringsItBack() {
    SimBroker absent = cluster.othersThan(secured.rootLeader()).getFirst();
    absent.machine().kill();
    secured.revoke("leaked");
    String later = secured.create("later", "consume:topic:*");
    cluster.runFor(SecuredCluster.SPREAD);

    absent.start();
    ErrorCode answer = ErrorCode.NOT_INITIALIZED;
    while (answer == ErrorCode.NOT_INITIALIZED) {
      answer = secured.answerOf(absent, leaked);
    }

    assertThat(answer).isEqualTo(ErrorCode.UNAUTHENTICATED);
    cluster.runFor(SecuredCluster.SPREAD);
    cluster.brokers().forEach(this::assertOnlyLeakedIsRevokedAt);
    assertThat(secured.answerOf(absent, later)).isNull();
  }

  @Test
  void tokensHoldAfterAPowerCutWithNoReplicaOfTheRoot() {
    secured.revoke("leaked");
    cluster.runFor(SecuredCluster.SPREAD);
    List<SimBroker> root =
        cluster.await(cluster.admin().freshView()).map().root().disks().stream()
            .map(cluster::withDisk)
            .toList();
    SimBroker survivor =
        cluster.brokers().stream()
            .filter(broker -> !root.contains(broker))
            .findFirst()
            .orElseThrow();

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    survivor.start();

    assertThat(secured.answerOf(survivor, leaked)).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(
            new TokenConnection(cluster, survivor, Plane.CLIENTS, kept)
                .call(new ClusterRequest.ListAccessTokens(0)))
        .as("it knows the token, and its rights")
        .isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aLateCopyOfACreationCannotUndoItsRevocation() {
    AccessToken token = cluster.await(secured.tokens().list()).getFirst();
    String operator = secured.create("operator", "admin:cluster");
    secured.revoke("leaked");

    var resend = new ClusterRequest.CreateAccessToken(token.policy(), token.hash(), token.id() - 1);

    assertThat(
            new TokenConnection(cluster, secured.rootLeader(), Plane.CLIENTS, operator)
                .call(resend))
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void aListOfManyPagesSurvivesSnapshotsAndReachesANewBrokerAndADamagedFile() {
    List<AccessRule> rules =
        IntStream.range(0, AccessPolicy.MAX_RULES)
            .mapToObj(i -> AccessRule.topics(Right.PRODUCE, "t" + i))
            .toList();
    List<String> secrets =
        IntStream.range(0, 30).mapToObj(i -> secured.create("feed-" + i, rules, 0)).toList();
    secured.revoke("leaked");
    cluster.runFor(SecuredCluster.SPREAD);
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().forEach(broker -> broker.machine().drive().flipBit("access-tokens", 100));

    cluster.brokers().forEach(SimBroker::start);
    cluster.addBroker();
    cluster.runFor(Duration.ofSeconds(10));

    for (SimBroker broker : cluster.brokers()) {
      assertOnlyLeakedIsRevokedAt(broker);
      assertThat(secured.answerOf(broker, secrets.getLast())).isNull();
    }
    assertThat(cluster.await(secured.tokens().list())).hasSize(31);
  }

  private List<SimBroker> rootReplicasWithLeaderFirst() {
    return Stream.concat(
            Stream.of(secured.rootLeader()),
            cluster.await(cluster.admin().freshView()).map().root().disks().stream()
                .map(cluster::withDisk))
        .distinct()
        .toList();
  }

  private void cutOff(List<SimBroker> side) {
    partition(side);
    cluster.runFor(Duration.ofSeconds(6));
  }

  private void partition(List<SimBroker> side) {
    cluster
        .world()
        .partition(
            side.stream().map(SimBroker::machine).toList(),
            cluster.brokers().stream()
                .filter(broker -> !side.contains(broker))
                .map(SimBroker::machine)
                .toList());
  }

  private void assertOnlyLeakedIsRevokedAt(SimBroker broker) {
    assertThat(secured.answerOf(broker, leaked))
        .as("at " + broker)
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(secured.answerOf(broker, kept)).as("at " + broker).isNull();
  }

  private void assertUnauthenticated(CompletableFuture<?> operation) {
    assertThat(cluster.awaitFailure(operation).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }
}
