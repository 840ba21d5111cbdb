package dev.keel.client.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.TopicSettings;
import dev.keel.protocol.codec.WireInput;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SignedEndsTest {

  @Test
  void aMemberOfVeryManyRangesSendsNoMoreThanABrokerWillDecode() {
    SignedEnds ends = new SignedEnds();
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    long width = KeyRange.SPACE / TopicSettings.MAX_RANGES;
    for (int topic = 1; topic <= 32; topic++) {
      positions.put(new TopicId(topic), StepFunction.flat(1));
      for (long from = 0; from < KeyRange.SPACE; from += width) {
        ends.add(new SignedEnd(new TopicId(topic), new KeyRange(from, from + width), 1, 0));
      }
    }

    assertThat(ends.of(new DecodedCursor(positions, null)).size() + positions.size())
        .isBetween(10_000, WireInput.MAX_CLIENT_ELEMENTS);
  }
}
