package dev.keel.lab.benchmark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class FetchPacerTest {
  private static final long NOW_MS = 100_000;

  private final FetchPacer onAFullMachine = new FetchPacer(() -> true);

  @Test
  void aFewLateRecordsEarnARestOfHalfTheirAge() {
    assertThat(onAFullMachine.restAfter(fetch(3, 50), NOW_MS)).isZero();
    assertThat(onAFullMachine.restAfter(fetch(3, 200), NOW_MS)).hasMillis(100);
    assertThat(onAFullMachine.restAfter(fetch(3, 9_000), NOW_MS)).hasMillis(400);
  }

  @Test
  void noRestIsTakenWhileThereAreCoresToSpare() {
    assertThat(new FetchPacer(() -> false).restAfter(fetch(3, 200), NOW_MS)).isZero();
  }

  @Test
  void aMemberThatIsBehindNeverRests() {
    assertThat(onAFullMachine.restAfter(fetch(1_000, 200), NOW_MS)).isZero();
    assertThat(onAFullMachine.restAfter(fetch(KafkaTuning.RECORDS_PER_POLL, 200), NOW_MS)).isZero();
    assertThat(onAFullMachine.restAfter(fetch(3, 200), NOW_MS)).as("the rest of it").isZero();
  }

  private static ConsumerRecords<String, String> fetch(int records, long ageMs) {
    var record =
        new ConsumerRecord<>(
            "arrivals",
            0,
            0,
            NOW_MS - ageMs,
            TimestampType.CREATE_TIME,
            16,
            256,
            "key",
            "value",
            new RecordHeaders(),
            Optional.empty());
    return new ConsumerRecords<>(
        Map.of(new TopicPartition("arrivals", 0), Collections.nCopies(records, record)), Map.of());
  }
}
