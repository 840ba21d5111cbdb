package dev.keel.protocol.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  /** Numbers this high take the most bytes. */
  private static final long FAR = 1L << 62;

  @Test
  void aProducerIsForgottenAfterADayOfSegmentsButNotByOneJumpOfAClock() {
    ProducerId producer = new ProducerId(1);
    ProducerTable table =
        ProducerTable.EMPTY.after(
            segment(1), KeyRange.ALL, new CopySummary(1, 1, 1, Map.of(producer, 7L)), 0);
    long aYear = Duration.ofDays(365).toMillis();

    for (int segments = 0; segments <= 24; segments++) {
      assertThat(table.lastSequenceOf(producer).at(0)).isEqualTo(7);
      table =
          table
              .after(segment(segments + 2), KeyRange.ALL, CopySummary.EMPTY, (segments + 1) * aYear)
              .inheritedBy(KeyRange.ALL);
    }

    assertThat(table.entries()).isEmpty();
    assertThat(table.remembersSince(1, producer, KeyRange.ALL)).isFalse();
    assertThat(table.remembersSince(2, producer, KeyRange.ALL)).isTrue();
  }

  @Test
  void oneSealByAClockFarAheadDoesNotStopProducersFromAging() {
    CopySummary summary = new CopySummary(1, 1, 1, Map.of(new ProducerId(1), 7L));
    ProducerTable table =
        ProducerTable.EMPTY.after(
            segment(1), KeyRange.ALL, summary, Duration.ofDays(365).toMillis());

    for (int hours = 0; hours <= 25; hours++) {
      table =
          table
              .after(
                  segment(hours + 2),
                  KeyRange.ALL,
                  CopySummary.EMPTY,
                  Duration.ofHours(hours).toMillis())
              .inheritedBy(KeyRange.ALL);
    }

    assertThat(table.entries()).isEmpty();
  }

  @Test
  void rangesWhoseNamesWouldNotFitInOneAreNotMerged() {
    List<KeyRange> halves = KeyRange.ALL.halves();
    ProducerTable left = withNames(halves.get(0), 0, 30_000);

    assertThat(ProducerTable.fitInOne(List.of(left, withNames(halves.get(1), 10_000, 40_000))))
        .isTrue();
    assertThat(ProducerTable.fitInOne(List.of(left, withNames(halves.get(1), 30_000, 60_000))))
        .isFalse();
  }

  @Test
  void aTableMergedFromManyRangesKeepsTheLatestProducersThatFitInAMessage() {
    StepFunction.Builder ragged = new StepFunction.Builder();
    KeyRange.cut(256).forEach(range -> ragged.add(range.from(), range.to(), FAR + range.from()));
    StepFunction lastSequence = ragged.build();
    Map<ProducerId, ProducerTable.Entry> entries = new LinkedHashMap<>();
    for (int i = 1; i <= 5000; i++) {
      entries.put(new ProducerId(i), new ProducerTable.Entry(lastSequence, i, 5000 - i));
    }

    ProducerTable inherited = new ProducerTable(entries, 0, 0).inheritedBy(KeyRange.ALL);

    assertThat(Codec.of(ProducerTable.class).encode(inherited).length()).isLessThan(12 << 20);
    assertThat(inherited.lastSequenceOf(new ProducerId(5000))).isEqualTo(lastSequence);
  }

  private static ProducerTable withNames(KeyRange keys, int from, int to) {
    Map<ProducerId, Long> last = new LinkedHashMap<>();
    IntStream.range(from, to).forEach(i -> last.put(ProducerId.named("berth-" + i), 1L));
    return ProducerTable.EMPTY.after(segment(1), keys, new CopySummary(1, 1, 1, last), 0);
  }

  private static SegmentId segment(long number) {
    return new SegmentId(new TopicId(1), number);
  }
}
