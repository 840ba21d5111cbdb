package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderPromisesTest {
  private final HistoryBuilder story = new HistoryBuilder();

  @Test
  void overlappingAndUnknownProducesMayTakeAnyOrder() {
    story.produce(story.failed("one", HistoryBuilder.UNKNOWN), "a1");
    long early = story.now();
    story.produce(story.ok("one"), "a2");
    story.produce(story.okSince(early, "other"), "a3");
    assertThat(story.broken("a3 a2 a1")).isEmpty();
  }

  @Test
  void findsARecordAheadOfOneAcknowledgedBeforeIt() {
    story.produce(story.ok("one"), "a1");
    story.produce(story.ok("other"), "a2");
    assertThat(story.broken("a2 a1")).containsExactly(Promise.ACKNOWLEDGMENT_ORDER);
  }

  @Test
  void findsARecordAheadOfOneReadBeforeIt() {
    story.produce(story.failed("one", HistoryBuilder.UNKNOWN), "a1");
    story.read("reader", new ReadStart.Latest(), "a1");
    story.produce(story.ok("other"), "a2");
    assertThat(story.broken("a2 a1")).contains(Promise.ACKNOWLEDGMENT_ORDER);
  }

  @Test
  void findsOneRequestsRecordsOutOfOrder() {
    CallRecord request = story.ok("feed");
    story.produce(request, "a1");
    story.produce(request, "a2");
    assertThat(story.broken("a1 a2")).isEmpty();
    assertThat(story.broken("a2 a1")).containsExactly(Promise.ACKNOWLEDGMENT_ORDER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1 a2", "a2 a1"})
  void findsPipelinedRecordsAcknowledgedOutOfTurn(String log) {
    long first = story.now();
    story.produce(story.ok("feed"), "a2");
    story.produce(story.okSince(first, "feed"), "a1");
    assertThat(story.broken(log)).containsExactly(Promise.ACKNOWLEDGMENT_ORDER);
  }
}
