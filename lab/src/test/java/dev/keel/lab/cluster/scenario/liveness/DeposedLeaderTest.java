package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.DescribeTopic;
import dev.keel.protocol.wire.VnodeRequest.ListTopics;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeposedLeaderTest {
  private final SimCluster cluster = new SimCluster(3);

  /** It wakes cut off from the others, so only a round of its own can stop it from answering. */
  @Test
  void itDoesNotDenyATopicThatWasMadeWhileItSlept() {
    var sleeper = cluster.leaderFor("arrivals");
    var vnode = cluster.await(cluster.admin().view()).map().ring().ownerOf("arrivals");
    var probe = new RawClient(cluster);
    assertThat(cluster.await(probe.send(sleeper, new ListTopics(vnode, Long.MIN_VALUE))).names())
        .isEmpty();

    sleeper.machine().pause();
    cluster.isolate(sleeper);
    cluster.createTopic("arrivals");
    var description = probe.send(sleeper, new DescribeTopic(new TopicName("arrivals")));
    var listing = probe.send(sleeper, new ListTopics(vnode, Long.MIN_VALUE));
    cluster.runFor(Duration.ofMillis(50));
    sleeper.machine().resume();

    assertThat(cluster.awaitFailure(description).code()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(cluster.awaitFailure(listing).code()).isEqualTo(ErrorCode.NOT_LEADER);
  }
}
