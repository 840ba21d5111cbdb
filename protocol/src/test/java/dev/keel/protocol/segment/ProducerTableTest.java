package dev.keel.protocol.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.Steps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  /** Numbers this high take the most bytes. */
  private static final long FAR = 1L << 62;

  @Test
  void aProducerIsForgottenAfterADayOfSegmentsButNotByOneJumpOfAClock() {
    ProducerId producer = new ProducerId(1);
    ProducerTable table =
        ProducerTable.EMPTY.after(KeyRange.ALL, new Tally(1, 1, 1, Map.of(producer, 7L)), 0);
    long aYear = Duration.ofDays(365).toMillis();

    for (int segments = 0; segments <= 24; segments++) {
      assertThat(table.lastSequenceOf(producer).at(0)).isEqualTo(7);
      table = table.after(KeyRange.ALL, Tally.EMPTY, aYear).inheritedBy(KeyRange.ALL);
    }

    assertThat(table).isEqualTo(ProducerTable.EMPTY);
  }

  @Test
  void aTableMergedFromManyRangesKeepsTheLatestProducersThatFitInAMessage() {
    Steps.Builder ragged = new Steps.Builder();
    KeyRange.cut(256).forEach(range -> ragged.add(range.from(), range.to(), FAR + range.from()));
    Steps lastSequence = ragged.build();
    Map<ProducerId, ProducerTable.Entry> entries = new LinkedHashMap<>();
    for (int i = 1; i <= 5000; i++) {
      entries.put(new ProducerId(i), new ProducerTable.Entry(lastSequence, 5000 - i));
    }

    ProducerTable inherited = new ProducerTable(entries).inheritedBy(KeyRange.ALL);

    assertThat(Codec.of(ProducerTable.class).encode(inherited).length()).isLessThan(12 << 20);
    assertThat(inherited.lastSequenceOf(new ProducerId(5000))).isEqualTo(lastSequence);
  }
}
