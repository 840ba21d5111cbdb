package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.TopicRequest.FindResent;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The search for an orphaned tail's resent records is a read, which any consumer may make. */
class SearchForResentTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final TopicDescription topic = cluster.createTopic("arrivals");
  private final Map<ProducerId, Long> producers = new HashMap<>();
  private int reads;

  @BeforeEach
  void publish() {
    cluster.world().tap(sent -> note(Frame.CODEC.decode(sent.frame())));
    byte[] noise = new byte[50_000];
    cluster.world().random().nextBytes(noise);
    var record = new NewRecord(Bytes.utf8("a"), Bytes.wrap(noise), Map.of());
    cluster.await(cluster.client().producer().send("arrivals", record));
  }

  @Test
  void itCountsAgainstTheTokensQuota() {
    TokenConnection metered = connectionWithQuota(10_000);

    assertThat(metered.ask(search()).batches()).hasSize(1);

    assertThat(metered.call(search())).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void aFloodOfThemHasFewReadsInProgress() {
    TokenConnection flood = connectionWithQuota(AccessPolicy.NO_QUOTA);
    new ResponseWatcher(cluster)
        .onEachTo(DataRequest.ReadCopy.class, answer -> answer.hold(Duration.ofMillis(200)));

    for (int id = 0; id < 200; id++) {
      flood.send(new Frame.Call(id, search()));
    }
    cluster.runFor(Duration.ofMillis(150));

    assertThat(reads).isBetween(1, 8);
  }

  private TokenConnection connectionWithQuota(long bytesPerSecond) {
    String secret =
        secured.create("reader", List.of(AccessRule.parse("consume:topic:*")), bytesPerSecond);
    SimBroker leader = cluster.leaderFor("arrivals");
    cluster.runFor(SecuredCluster.SPREAD);
    return new TokenConnection(cluster, leader, Plane.CLIENTS, secret);
  }

  private FindResent search() {
    return new FindResent(
        topic.name(), topic.id(), producers, StepFunction.ZERO, Long.MAX_VALUE, null);
  }

  private void note(Frame frame) {
    if (frame instanceof Frame.Call call && call.request() instanceof DataRequest.Produce batch) {
      producers.put(batch.producer().ownedBy("(bootstrap)"), Long.MAX_VALUE);
    } else if (frame instanceof Frame.Call call && call.request() instanceof DataRequest.ReadCopy) {
      reads++;
    }
  }
}
