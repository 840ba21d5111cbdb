package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that leads a vnode and writes its topic is cut off, but clients still reach it. */
class CutOffLeaderTest {

  /** The old leader holds the producer's question for a while, and that time must not be lost. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theNewLeaderFindsOutThatTheWriterIsGoneBeforeAnyoneAsks(long seed) {
    SimCluster cluster = new SimCluster(new World(seed), 3, 1, StorageSettings.TINY);
    String topic =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.createTopic("topic-" + i).name().value())
            .filter(name -> cluster.writerOf(name).equals(cluster.leaderFor(name)))
            .findFirst()
            .orElseThrow();
    SimBroker leader = cluster.writerOf(topic);
    Producer producer = cluster.newClient().keel().producer();
    cluster.await(producer.send(topic, "a", "a1"));
    Duration cut = cluster.world().now();

    cluster.isolate(leader);
    cluster.await(producer.send(topic, "a", "a2"));

    assertThat(cluster.world().now().minus(cut)).isLessThan(Duration.ofMillis(1_700));
  }

  /** The other two elect a leader after half a second. Seed 304 once waited 0.9 s here, in vain. */
  @Test
  void theOldLeaderHoldsNoRequestOnceItReachesNoOtherReplica() {
    SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.TINY);
    TopicName topic = cluster.createTopic("arrivals").name();
    SimBroker leader = cluster.leaderFor("arrivals");
    RawClient probe = new RawClient(cluster);
    Duration cut = cluster.world().now();

    cluster.isolate(leader);
    cluster.runFor(Duration.ofMillis(600));
    Failure refusal =
        cluster.awaitFailure(probe.send(leader, new TopicRequest.DescribeTopic(topic)));

    assertThat(refusal.code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.world().now().minus(cut)).isLessThan(Duration.ofMillis(900));
  }

  /** A member may be sent there just after the election, when most of a second has gone already. */
  @Test
  void itSoonSendsAwayAMemberWhoseBatchItCannotHaveConfirmed() {
    SimCluster cluster = new SimCluster(1);
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    cluster.publish("arrivals", "a1");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    Assignment joined =
        cluster.await(
            cluster.client().groupCalls().join("billing", List.of("arrivals"), Start.EARLIEST));
    var memberToken =
        new Notice.Subscribe.MemberToken(
            new MemberRef(new GroupName("billing"), joined.member()), joined.token());
    SimBroker leader = cluster.coordinatorOf("billing");
    RawClient probe = new RawClient(cluster);
    Duration cut = cluster.world().now();

    cluster.isolate(leader);
    var fetches = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < 3; i++) {
      fetches.add(probe.fetch(leader, segment, 1, memberToken));
      cluster.runFor(Duration.ofMillis(10));
    }
    fetches.forEach(cluster::awaitFailure);

    assertThat(cluster.world().now().minus(cut)).isLessThan(Duration.ofMillis(1_200));
  }
}
