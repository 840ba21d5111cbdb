package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each replica shares a group out afresh at every change, on the loop that runs all its vnodes. */
class HugeGroupTest {
  private static final GroupName GROUP = new GroupName("billing");

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @Test
  void membersAndTheirTopicsAreLimitedTogether() {
    List<TopicName> topics =
        IntStream.range(0, Join.MAX_TOPICS)
            .mapToObj(i -> cluster.createTopic("t" + i).name())
            .toList();
    SimBroker coordinator = cluster.coordinatorOf(GROUP.value());
    RawClient probe = new RawClient(cluster);
    for (int nonce = 0; nonce < 32; nonce++) {
      cluster.await(
          probe.send(coordinator, new Join(GROUP, nonce, topics, StartPosition.EARLIEST)));
    }

    var oneMore = probe.send(coordinator, new Join(GROUP, 32, topics, StartPosition.EARLIEST));

    assertThat(cluster.awaitFailure(oneMore).code()).isEqualTo(ErrorCode.CONFLICT);
  }
}
