package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Segment;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A revival goes on just beyond a segment's limit, so a record past it would share its id. */
class SegmentRecordLimitTest {
  private static final String TOPIC = "arrivals";
  private static final int LIMIT = 100;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);

  SegmentRecordLimitTest() {
    for (SimBroker broker : cluster.brokers()) {
      broker.setMaxSegmentRecords(LIMIT);
      broker.restart();
    }
    cluster.runFor(Duration.ofSeconds(10));
    cluster.createTopic(TOPIC);
  }

  @Test
  void aSegmentIsRolledHalfWayToItsLimit() {
    cluster.publish(TOPIC, values(LIMIT / 2 - 1).toArray(String[]::new));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.describe(TOPIC).sealedSegments()).isZero();

    cluster.publish(TOPIC, "a-half");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.describe(TOPIC).sealedSegments()).isEqualTo(1);
  }

  @Test
  void aWriterWhoseRollComesTooLateStopsAtTheLimitAndTheRangeGoesOn() {
    cluster.await(cluster.client().read(TOPIC, Start.LATEST)).close();
    Segment segment = cluster.describe(TOPIC).ranges().getFirst();
    RawClient probe = new RawClient(cluster);
    cluster.await(probe.produce(segment, 0, 1, "a0"));
    SimBroker writer = cluster.writerOf(TOPIC);

    // They all wait at the paused writer, and so come in one turn.
    var sent =
        IntStream.rangeClosed(1, LIMIT)
            .mapToObj(i -> probe.produce(writer, segment, i, i + 1, "a" + i))
            .toList();
    cluster.pause(writer, Duration.ofMillis(50));

    assertThat(cluster.awaitFailure(sent.getLast()))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.MOVED, Outcome.REFUSED);
    cluster.publish(TOPIC, "a-next");
    List<String> stored = cluster.readValues(TOPIC, Start.EARLIEST);
    assertThat(stored).endsWith("a-next").doesNotContain("a" + LIMIT);
    assertThat(sent.subList(stored.size() - 2, LIMIT - 1))
        .allMatch(lost -> cluster.awaitFailure(lost).outcome() == Outcome.UNKNOWN);
  }

  private static List<String> values(int count) {
    return IntStream.range(0, count).mapToObj(i -> "a" + i).toList();
  }
}
