package dev.keel.lab.cluster.scenario.producing;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Page;
import dev.keel.client.Producer;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A header of a few bytes takes over a hundred once a reader has decoded it. */
class ManyHeadersTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic(TOPIC).ranges().getFirst();

  @Test
  void theLibraryAndTheWriterRefuseARecordWithTooMany() {
    assertThatThrownBy(() -> recordWith(1_001)).hasMessageContaining("1,000 headers");

    cluster.publish(TOPIC, "a-opens the segment");
    // An empty key, 2,002 empty names and texts, and an empty value.
    byte[] packed = new byte[2_006];
    packed[1] = (byte) (2_002 | 0x80);
    packed[2] = 2_002 >> 7;
    var request =
        new Produce(segment.id(), new ProducerId(1), 0, new long[] {1}, Bytes.wrap(packed));

    assertThat(
            cluster
                .awaitFailure(new RawClient(cluster).send(cluster.writerOf(TOPIC), request))
                .code())
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aPollCountsWhatItsHeadersTakeAndTheNextGoesOnFromThere() {
    Producer producer = cluster.client().producer();
    IntStream.range(0, 100)
        .mapToObj(i -> producer.send(TOPIC, recordWith(1_000)))
        .toList()
        .forEach(cluster::await);
    Reader reader = cluster.await(cluster.client().read(TOPIC, Start.EARLIEST));

    int read = 0;
    while (read < 100) {
      Page page = cluster.await(reader.poll(10_000, Duration.ofSeconds(1)));
      assertThat(page.records().size()).isBetween(1, 33);
      read += page.records().size();
    }
    assertThat(read).isEqualTo(100);
  }

  private static NewRecord recordWith(int headers) {
    return new NewRecord(
        Bytes.utf8("a"),
        Bytes.EMPTY,
        IntStream.range(0, headers).boxed().collect(toMap(String::valueOf, name -> "")));
  }
}
