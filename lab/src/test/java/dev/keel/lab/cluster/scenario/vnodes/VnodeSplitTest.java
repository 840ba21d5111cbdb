package dev.keel.lab.cluster.scenario.vnodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.BillingMember;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.scenario.fixture.OpenStream;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a split owes to one topic and one group. The cluster has one vnode, and both are on the half
 * that moves.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A held answer is a future of a future.
class VnodeSplitTest {
  private static final String TOPIC = nameThatMoves("arrivals");
  private static final String GROUP = nameThatMoves("billing");
  private static final String STAYS = firstName("stays", hash -> hash < 0);
  private static final Duration A_WHILE = Duration.ofMillis(400);

  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();
  private final Ring oldRing = cluster.await(cluster.admin().view()).map().ring();
  private final VnodeId parent = oldRing.ownerOf(TOPIC);
  private final GroupCalls calls = cluster.client().groupCalls();
  private final RawClient probe = RawClient.posingAsBroker(cluster);

  @Test
  void aGroupsTermKeepsRisingAndItsOldTokenIsRefused() {
    raiseTermOfParent();
    Assignment joined = join();

    split();

    FencingToken token = cluster.await(calls.heartbeat(memberOf(joined))).token();
    assertThat(token.term().value()).isGreaterThan(joined.token().term().value());
    assertThat(token.generation()).isEqualTo(joined.token().generation());
    assertThat(
            cluster
                .awaitFailure(calls.commit(memberOf(joined), joined.token(), null, false))
                .code())
        .isEqualTo(ErrorCode.STALE_TERM);
  }

  @Test
  void aPermitThatTheParentGaveIsRevokedBeforeTheChildShowsItsTerm() {
    cluster.read(TOPIC, Start.EARLIEST); // A look-up opens the segment at its writer.

    Assignment joined = join();
    var stream = new OpenStream(cluster, segment, memberOf(joined), joined.token(), 1 << 20);
    assertThat(stream.awaitServed()).isTrue();

    split();
    cluster.await(calls.heartbeat(memberOf(joined)));

    cluster.await(probe.produce(segment, 0, 1, "late"));
    assertThat(stream.awaitValue("late")).isEmpty();
  }

  @Test
  void aRevocationOrDamageReportForTheOldArcIsRefused() {

    var readers =
        new VnodeRequest.RevokePermits.GroupTopic(new GroupName(GROUP), segment.id().topic());
    var revoke = new VnodeRequest.RevokePermits(parent, List.of(readers), Ring.hashOf(TOPIC));
    var damage =
        new VnodeRequest.ReportDamage(
            parent, segment.placement().writer(), Map.of(segment.id(), 0L), Long.MAX_VALUE);
    cluster.await(probe.send(leaderOfParent(), revoke));

    split();

    cluster.await(probe.send(leaderOfParent(), new VnodeRequest.ListTopics(parent, -1)));
    assertThat(cluster.awaitFailure(probe.send(leaderOfParent(), revoke)).code())
        .isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.awaitFailure(probe.send(leaderOfParent(), damage)).code())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void theChildFinishesASealThatTheParentBegan() {
    cluster.publish(TOPIC, "a1");
    var held = new ResponseWatcher(cluster).holdNextTo(DataRequest.Stop.class, A_WHILE);
    probe.send(leaderOfParent(), new TopicRequest.Roll(new TopicName(TOPIC), segment.id()));
    var arrival = cluster.await(held);
    cluster.admin().splitAllVnodes();

    cluster.awaitAnswer(cluster.admin()::freshView, view -> view.map().ring().vnodes().size() == 2);
    assertThat(arrival).isNotDone();

    cluster.awaitAnswer(
        () -> cluster.admin().describeTopic(TOPIC),
        topic -> !topic.ranges().getFirst().id().equals(segment.id()));
    cluster.awaitStatus(status -> status.vnodes().size() == 2 && status.underReplicated() == 0);
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1");
  }

  @Test
  void aClientWithTheOldRingFindsWhatHasMovedToAnotherLeader() {
    ClusterAdmin old = cluster.newClient().keel().clusterAdmin();
    assertThat(cluster.await(old.listTopics())).containsExactly(TOPIC);

    split();
    awaitSeparateLeaders();

    assertThat(cluster.await(old.describeTopic(TOPIC)).id()).isEqualTo(segment.id().topic());
    assertThat(cluster.await(old.listTopics())).containsExactly(TOPIC);
  }

  /** The first retry comes before the client has the new ring, as it did in seed 304. */
  @Test
  void aRedirectToTheChildDoesNotMakeAClientWaitForAnElectionInTheParent() {
    SimClient distant = cluster.newClient();
    cluster.await(distant.keel().admin().describeTopic(TOPIC));
    split();
    awaitSeparateLeaders();
    Duration oneWay = Duration.ofMillis(8);
    cluster
        .brokers()
        .forEach(
            broker ->
                cluster.world().setLatency(distant.machine(), broker.machine(), oneWay, oneWay));
    // The client learns the parent's present leader, and nothing of the split.
    cluster.awaitFailure(distant.keel().admin().describeTopic(STAYS));
    Duration asked = cluster.world().now();

    cluster.await(distant.keel().admin().describeTopic(TOPIC));

    assertThat(cluster.world().now().minus(asked)).isLessThan(RequestWaits.LEADER);
  }

  @Test
  void aMemberOutlivesFailoversOfTheVnodeThatItsGroupHasLeft() {
    var billed = new BillingMember.BilledRecords();
    new BillingMember(cluster, GROUP, List.of(TOPIC), billed);
    KeyedLoad feeds = KeyedLoad.trickle(cluster, TOPIC);
    split();

    raiseTermOfParent();

    feeds.stop();
    cluster.runUntil(() -> billed.billed.size() == feeds.total());
    billed.assertBalanced(cluster.read(TOPIC, Start.EARLIEST).records());
  }

  /** One broker leads both halves, so no redirect tells the client of the split. */
  @Test
  void aMemberDoesNotTakeTheParentsLaterTermForItsGroups() {
    InternalClient old = cluster.newClient().keel();
    cluster.await(old.admin().createTopic(STAYS, TopicSettings.DEFAULT));
    split();
    awaitSeparateLeaders();
    raiseTermOfParent();
    awaitSeparateLeaders();
    SimBroker leaderOfChild = cluster.leaderFor(GROUP);
    for (int i = 0; i < 10 && !leaderOfParent().equals(leaderOfChild); i++) {
      SimBroker deposed = leaderOfParent();
      deposed.machine().kill();
      cluster.await(old.admin().describeTopic(STAYS));
      deposed.start();
      cluster.runFor(Duration.ofMillis(500));
    }
    assertThat(leaderOfParent()).isEqualTo(leaderOfChild);

    GroupConsumer member = cluster.await(old.join(GROUP, List.of(STAYS), Start.EARLIEST));
    cluster.publish(STAYS, "b1");

    Delivery delivery = cluster.await(member.poll(10, Duration.ofSeconds(2)));
    assertThat(SimCluster.valuesOf(delivery.records())).containsExactly("b1");
  }

  @Test
  void aResentRequestSplitsNothingAgain() {
    split();

    cluster.await(cluster.admin().splitVnode(oldRing, parent));

    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.awaitStatus(ClusterStatus::isServing).vnodes()).hasSize(2);
  }

  @Test
  void theFullestVnodeIsTheOneThatIsSplit() {
    split();

    assertThat(cluster.await(cluster.client().admin().splitFullestVnode())).isEqualTo(3);

    assertThat(cluster.await(cluster.admin().freshView()).map().ring().vnodes())
        .extracting(Vnode::start)
        .containsExactly(Long.MIN_VALUE, 0L, 1L << 62);
  }

  private void split() {
    assertThat(cluster.await(cluster.admin().splitAllVnodes())).isEqualTo(2);
  }

  private void awaitSeparateLeaders() {
    cluster.awaitStatus(
        status ->
            status.vnodes().stream().map(vnode -> vnode.leader().leader()).distinct().count() == 2);
  }

  private void raiseTermOfParent() {
    for (int i = 0; i < 3; i++) {
      cluster.pause(leaderOfParent(), Duration.ofSeconds(2));
      cluster.runFor(Duration.ofSeconds(3));
    }
  }

  private SimBroker leaderOfParent() {
    return cluster.leaderFor(STAYS);
  }

  private Assignment join() {
    return cluster.await(calls.join(GROUP, List.of(TOPIC), Start.EARLIEST));
  }

  private static MemberRef memberOf(Assignment joined) {
    return new MemberRef(new GroupName(GROUP), joined.member());
  }

  private static String nameThatMoves(String stem) {
    return firstName(stem, hash -> hash >= 0);
  }

  private static String firstName(String stem, LongPredicate onRing) {
    return IntStream.range(0, 100)
        .mapToObj(i -> stem + "-" + i)
        .filter(name -> onRing.test(Ring.hashOf(name)))
        .findFirst()
        .orElseThrow();
  }
}
