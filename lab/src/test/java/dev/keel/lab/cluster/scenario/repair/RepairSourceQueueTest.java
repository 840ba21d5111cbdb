package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A whole cluster rebuilds a lost disk from one of its partners. Each batch is one small record, as
 * a feed's are, so the partner's pace allows about twelve chunks a second.
 */
class RepairSourceQueueTest {
  private static final int BATCHES = 5_000;
  private static final int REQUESTS_A_BROKER = 4;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  /** A real one, since a broker discards a copy that no vnode needs. */
  private final SegmentId segment = cluster.createTopic("arrivals").ranges().getFirst().id();

  private final RawClient probe = RawClient.posingAsBroker(cluster);
  private final SimBroker source = cluster.brokers().getFirst();
  private final List<ErrorCode> refusals = new ArrayList<>();
  private int chunks;

  @ParameterizedTest
  @ValueSource(ints = {80, 400, 4_000})
  void everyChunkReachesItsCallerInTimeHoweverManyBrokersAsk(int brokers) {
    Bytes record = Bytes.wrap(new byte[100]);
    List<Batch> batches =
        IntStream.range(0, BATCHES)
            .mapToObj(i -> new Batch(i, 1, 0, new ProducerId(1), i, record))
            .toList();
    cluster.await(
        probe.send(source, new Replicate(List.of(new Replicate.Append(segment, 0, batches)))));

    IntStream.range(0, REQUESTS_A_BROKER * brokers).forEach(unused -> keepAsking());
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(chunks).isGreaterThan(200);
    assertThat(refusals).containsOnly(ErrorCode.OVERLOADED);
    assertThat(refusals.size())
        .as("a caller that is refused does not come straight back")
        .isLessThan(10 * REQUESTS_A_BROKER * brokers);
  }

  private void keepAsking() {
    var unused =
        probe
            .send(source, new ReadCopy(segment, 0, BATCHES, 512 << 10, false))
            .whenComplete(
                (chunk, failure) -> {
                  if (failure instanceof KeelException refused) {
                    refusals.add(refused.code());
                  } else {
                    chunks++;
                  }
                  keepAsking();
                });
  }
}
