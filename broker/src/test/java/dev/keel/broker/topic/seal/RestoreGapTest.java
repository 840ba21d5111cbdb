package dev.keel.broker.topic.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.segment.Segment;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestoreGapTest {
  @Test
  void positionsOutlastAFailoverEveryMinuteForTenYears() {
    var random = new SplittableRandom(1);
    long position = 0;
    for (int minute = 0; minute < 10 * 365 * 24 * 60; minute++) {
      position = RestoreGap.beyond(position + Segment.MAX_RECORDS, random);
    }

    assertThat(position).isBetween(0L, Long.MAX_VALUE / 2);
  }
}
