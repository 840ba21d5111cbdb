package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member has a whole timeout in which to release, and keys that it releases are passed on. */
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

    cluster.runFor(Duration.ofSeconds(5));
    token = heartbeat().token();
    cluster.runFor(Duration.ofMillis(4_400));

    assertThat(cluster.await(calls.commit(holder, token, null, true))).isEqualTo(Done.DONE);
    assertThat(cluster.coordinatorOf("billing")).isEqualTo(coordinator);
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

  private Assignment heartbeat() {
    return cluster.await(calls.heartbeat(holder));
  }
}
