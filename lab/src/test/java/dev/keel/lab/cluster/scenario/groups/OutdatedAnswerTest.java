package dev.keel.lab.cluster.scenario.groups;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ClientOptions;
import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.GroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An answer must be true when it is given, and a refusal must stay true. */
class OutdatedAnswerTest {
  private static final GroupName GROUP = new GroupName("billing");
  private static final List<String> TOPICS = List.of("arrivals");
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final SimCluster cluster = new SimCluster(1);
  private final GroupCalls calls = cluster.client().groupCalls();

  @Test
  void aTopicThatWasMadeAgainBetweenTwoPollsIsNotCalledMissing() {
    GroupConsumer member = joinAndDeleteTheTopic();

    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "new");

    List<String> values =
        Stream.generate(() -> cluster.await(member.poll(10, WAIT)))
            .limit(2)
            .flatMap(delivery -> SimCluster.valuesOf(delivery.records()).stream())
            .toList();
    assertThat(values).containsExactly("new");
  }

  @Test
  void oneThatStaysDeletedIsEvenInAPollThatDoesNotWait() {
    GroupConsumer member = joinAndDeleteTheTopic();

    assertThat(cluster.awaitFailure(member.poll(10, Duration.ZERO)).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
  }

  @Test
  void theResendOfAReleaseWithNoCursorIsNotRefused() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(2));
    MemberRef holder = new MemberRef(GROUP, join(TOPICS).member());
    FencingToken token = join(TOPICS).token();
    cluster.await(calls.commit(holder, token, null, true));

    assertThat(cluster.awaitFailure(calls.commit(holder, token, null, true)).outcome())
        .isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void noCopyOfACommitTakesEffectOnceItWasRefusedAfterThePollInterval() {
    cluster.createTopic("arrivals");
    cluster.createTopic("idle");
    cluster.publish("arrivals", "a1");
    // A large group gathers changes for longer, so the leave takes a while.
    Stream.generate(() -> calls.join(GROUP.value(), List.of("idle"), Start.EARLIEST))
        .limit(100)
        .toList()
        .forEach(cluster::await);
    GroupConsumer member = cluster.await(impatient().join(GROUP.value(), TOPICS, Start.EARLIEST));
    Delivery delivery = cluster.await(member.poll(10, WAIT));
    DecodedCursor cursor = DecodedCursor.of(delivery.cursor());
    FencingToken token =
        cluster.await(cluster.admin().describeGroup(GROUP.value())).description().token();
    var copy =
        new GroupRequest.Commit(
            GROUP, requireNonNull(cursor.issuer()).member(), token, cursor, false);
    RawClient network = new RawClient(cluster);
    var coordinator = cluster.coordinatorOf(GROUP.value());
    awaitLeave();

    assertThat(cluster.awaitFailure(member.commit(cursor)).outcome()).isEqualTo(Outcome.REFUSED);

    assertThat(cluster.awaitFailure(network.send(coordinator, copy)).code())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
  }

  private GroupConsumer joinAndDeleteTheTopic() {
    cluster.createTopic("arrivals");
    GroupConsumer member =
        cluster.await(cluster.client().join(GROUP.value(), TOPICS, Start.EARLIEST));
    cluster.await(member.poll(10, WAIT));
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.runFor(WAIT);
    return member;
  }

  private Assignment join(List<String> topics) {
    return cluster.await(calls.join(GROUP.value(), topics, Start.EARLIEST));
  }

  private InternalClient impatient() {
    SimClient worker = cluster.newClient();
    var options = ClientOptions.DEFAULT.withMaxPollInterval(Duration.ofSeconds(3));
    return InternalClient.on(worker.loop(), worker.network(), cluster.seeds(), options);
  }

  private void awaitLeave() {
    CompletableFuture<Boolean> seen = new CompletableFuture<>();
    cluster
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof GroupRequest.Leave) {
                seen.complete(true);
              }
            });
    cluster.await(seen);
  }
}
