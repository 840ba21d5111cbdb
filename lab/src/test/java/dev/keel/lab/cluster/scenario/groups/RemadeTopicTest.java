package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway's member has uncommitted records when one of its topics is deleted and made again. It
 * gets the same answers from the gateway that gave it those records, and from any other.
 */
class RemadeTopicTest {
  private final SimCluster cluster = new SimCluster(1);
  private GroupCalls gateway = cluster.client().groupCalls();
  private MemberRef member;
  private Cursor inHand;

  @BeforeEach
  void fetchAndMakeTheTopicAgain() {
    List<String> topics = List.of("arrivals", "scratch");
    topics.forEach(cluster::createTopic);
    cluster.publish("arrivals", "a1");
    cluster.publish("scratch", "old");
    var joined = cluster.await(gateway.join("billing", topics, Start.EARLIEST));
    member = new MemberRef(new GroupName("billing"), joined.member());
    Delivery delivery = cluster.await(fetch(null));
    assertThat(delivery.records()).hasSize(2);
    inHand = delivery.cursor();

    cluster.await(cluster.admin().deleteTopic("scratch"));
    cluster.createTopic("scratch");
    cluster.publish("scratch", "new");
  }

  @ParameterizedTest(name = "another gateway: {0}")
  @ValueSource(booleans = {false, true})
  void aCommitThatComesFirstIsOkAndTheMemberReadsOn(boolean moves) {
    gateway = moves ? cluster.newClient().keel().groupCalls() : gateway;

    cluster.await(commit());

    assertThat(cluster.awaitFailure(fetch(inHand)).code()).isEqualTo(ErrorCode.STALE_GENERATION);
    cluster.await(commit());
    assertThat(SimCluster.valuesOf(cluster.await(fetch(inHand)).records())).containsExactly("new");
  }

  @ParameterizedTest(name = "another gateway: {0}")
  @ValueSource(booleans = {false, true})
  void onceTheGroupHasMovedOnFetchAndCommitAreRefusedAlike(boolean moves) {
    gateway = moves ? cluster.newClient().keel().groupCalls() : gateway;

    assertThat(cluster.awaitFailure(fetch(inHand)).code()).isEqualTo(ErrorCode.STALE_GENERATION);

    assertThat(List.of(cluster.awaitFailure(fetch(inHand)), cluster.awaitFailure(commit())))
        .allMatch(failure -> failure.code() == ErrorCode.NOT_OWNER)
        .allMatch(failure -> failure.outcome() == Outcome.REFUSED);
    assertThat(SimCluster.valuesOf(cluster.await(fetch(null)).records()))
        .containsExactlyInAnyOrder("a1", "new");
  }

  private CompletableFuture<Delivery> fetch(@Nullable Cursor cursor) {
    return gateway.fetch(
        new FetchRequest(member, token(), cursor, 10, Duration.ofSeconds(1), false));
  }

  private CompletableFuture<Done> commit() {
    return gateway.commit(member, token(), inHand, false);
  }

  private FencingToken token() {
    return cluster.await(gateway.heartbeat(member)).token();
  }
}
