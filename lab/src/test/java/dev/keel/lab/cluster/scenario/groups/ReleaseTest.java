package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeySet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member may finish its work before it releases, and keys that it releases are passed on. */
class ReleaseTest {
  private final SimCluster cluster = new SimCluster(1);
  private final GroupCalls calls = cluster.client().groupCalls();
  private MemberRef holder;

  @BeforeEach
  void joinAlone() {
    cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(16));
    holder = new MemberRef(new GroupName("billing"), cluster.await(join()).member());
  }

  @Test
  void theTimeThatARevocationTakesDoesNotCountAgainstTheHolder() {
    cluster.publish("arrivals", "a1");
    FencingToken token = heartbeat().token();
    cluster.await(
        calls.fetch(new FetchRequest(holder, token, null, 1, Duration.ofSeconds(1), false)));
    SimBroker coordinator = cluster.coordinatorOf("billing");
    Duration oneWay = Duration.ofMillis(150);
    for (SimBroker one : cluster.brokers()) {
      for (SimBroker other : cluster.othersThan(one)) {
        cluster.world().setLatency(one.machine(), other.machine(), oneWay, oneWay);
      }
    }
    cluster.await(join());
    cluster.world().clearDelays();

    fetchFor(Member.RELEASE_TIMEOUT.minusMillis(600));
    token = heartbeat().token();

    assertThat(cluster.await(calls.commit(holder, token, null, true))).isEqualTo(Done.DONE);
    assertThat(cluster.coordinatorOf("billing")).isEqualTo(coordinator);
  }

  @Test
  void aMemberThatIsAtWorkKeepsItsPlaceHoweverLongItsBatchTakes() {
    joinAndKeepPolling();
    fetch();

    for (int beats = 0; beats < 100; beats++) {
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(heartbeat().isRevoking()).isTrue();
    }
  }

  @Test
  void aMemberThatGoesOnFetchingAndNeverReleasesIsExpelled() {
    GroupConsumer waiting = joinAndKeepPolling();
    fetchFor(Member.RELEASE_TIMEOUT.minusSeconds(5));

    assertThatThrownBy(() -> fetchFor(Duration.ofSeconds(10)))
        .isInstanceOfSatisfying(
            KeelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN_MEMBER));
    cluster.runFor(Duration.ofSeconds(1));
    Assignment inherited = cluster.await(KeelConsumer.assignmentOf(waiting)).orElseThrow();
    assertThat(inherited.topics().getFirst().ownedKeys().keys()).isEqualTo(KeySet.ALL);
  }

  @Test
  void soIsAConsumerThatGoesOnPollingAndNeverCommits() {
    cluster.await(calls.leave(holder));
    cluster.publish("arrivals", "a1", "b1", "c1", "d1", "e1", "f1", "g1", "h1");
    GroupConsumer consumer =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    cluster.await(consumer.poll(8, Duration.ofSeconds(1)));
    joinAndKeepPolling();
    Duration asked = cluster.world().now();

    Duration limit = asked.plus(Member.RELEASE_TIMEOUT).plusSeconds(5);
    while (!cluster.await(consumer.poll(8, Duration.ofSeconds(1))).restarted()) {
      assertThat(cluster.world().now()).isLessThan(limit);
    }

    assertThat(cluster.world().now().minus(asked))
        .isGreaterThan(Member.RELEASE_TIMEOUT.minusSeconds(1));
  }

  @Test
  void theNextCoordinatorPassesOnKeysThatWereReleasedUnderTheLast() {
    Stream.generate(this::join).limit(100).toList().forEach(cluster::await);
    SimBroker coordinator = cluster.coordinatorOf("billing");
    var unused = calls.commit(holder, heartbeat().token(), null, true);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(heartbeat().isRevoking()).isTrue();

    coordinator.machine().kill();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(heartbeat().isRevoking()).isFalse();
  }

  private CompletableFuture<Assignment> join() {
    return calls.join("billing", List.of("arrivals"), Start.EARLIEST);
  }

  private GroupConsumer joinAndKeepPolling() {
    GroupConsumer consumer =
        cluster.await(
            cluster.newClient().keel().join("billing", List.of("arrivals"), Start.EARLIEST));
    var unused = consumer.follow(1, Duration.ZERO, delivery -> Optional.of(Duration.ofMinutes(1)));
    return consumer;
  }

  private void fetch() {
    cluster.await(
        calls.fetch(new FetchRequest(holder, heartbeat().token(), null, 1, Duration.ZERO, false)));
  }

  private void fetchFor(Duration time) {
    Duration end = cluster.world().now().plus(time);
    while (end.minus(cluster.world().now()).toSeconds() > 1) {
      fetch();
      cluster.runFor(Duration.ofSeconds(1));
    }
    cluster.runFor(end.minus(cluster.world().now()));
  }

  private Assignment heartbeat() {
    return cluster.await(calls.heartbeat(holder));
  }
}
