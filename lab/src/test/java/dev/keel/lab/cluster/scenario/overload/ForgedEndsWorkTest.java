package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The work is counted in allocated bytes, as in {@link WideTopicWorkTest}. */
class ForgedEndsWorkTest {
  private static final String TOPIC = "arrivals";
  private static final int ENDS = 16_000;

  private final SimCluster cluster = new SimCluster(new World(1), 5, 1, StorageSettings.DEFAULT);
  private final RawClient client = new RawClient(cluster);

  @Test
  void aCursorsSignedEndsAreNotSearchedOnceForEachRangeThatLacksAMajority() {
    TopicDescription topic = cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(512));
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    map.roster().stream()
        .filter(broker -> !map.ring().vnodes().getFirst().replicas().contains(broker.disk()))
        .forEach(broker -> cluster.withDisk(broker.disk()).machine().kill());
    cluster.runFor(Duration.ofSeconds(3));
    List<SignedEnd> forged =
        LongStream.range(0, ENDS)
            .mapToObj(hash -> new SignedEnd(topic.id(), new KeyRange(hash, hash + 1), 1, 0))
            .toList();

    long without = bytesToCheck(topic, List.of());
    long with = bytesToCheck(topic, forged);

    assertThat((with - without) / ENDS).isLessThan(3_000);
  }

  private long bytesToCheck(TopicDescription topic, List<SignedEnd> ends) {
    SimBroker leader = cluster.leaderFor(TOPIC);
    var check = new CheckAcknowledged(topic.name(), topic.id(), StepFunction.flat(1), ends);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    cluster.awaitFailure(client.send(leader, check));
    return thread.getCurrentThreadAllocatedBytes() - before;
  }
}
