package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.Join;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerPromisesTest {
  private final HistoryBuilder story = new HistoryBuilder();

  @Test
  void findsATopicDeniedOnceItIsKnown() {
    story.produce(refusal(ErrorCode.NO_SUCH_TOPIC), "a1");
    story.publish("a2");
    assertThat(story.broken("a2")).isEmpty();

    story.produce(refusal(ErrorCode.NO_SUCH_TOPIC), "a3");
    assertThat(story.broken("a2")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsAGroupDeniedOnceItIsKnown() {
    story.add(new Operation.Ask(refusal(ErrorCode.NO_SUCH_GROUP), HistoryBuilder.GROUP, null));
    story.poll("ann", 1, "");
    assertThat(story.broken("")).isEmpty();

    story.add(new Operation.Ask(refusal(ErrorCode.NO_SUCH_GROUP), HistoryBuilder.GROUP, null));
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsAGoodCursorCalledInvalid() {
    var saved = new ReadStart.Saved(story.read("first", new ReadStart.Earliest(), ""));
    story.add(new Operation.Open(refusal(ErrorCode.INVALID_CURSOR), HistoryBuilder.TOPIC, saved));
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsAProduceThatFailsAfterHealing() {
    story.add(new Operation.Healed(story.ok("tester"), List.of()));
    story.produce(refusal(ErrorCode.UNAVAILABLE), "a1");
    assertThat(story.broken("")).containsExactly(Promise.PROGRESS);
  }

  @Test
  void aTopicMayBeDeniedOnceItsDeletionHasBegun() {
    story.publish("a1");
    story.add(new Delete(story.failed("operator", HistoryBuilder.UNKNOWN), HistoryBuilder.TOPIC));
    story.produce(refusal(ErrorCode.NO_SUCH_TOPIC), "a2");
    assertThat(story.broken("")).isEmpty();
  }

  @Test
  void findsAJoinDeniedATopicThatExists() {
    story.publish("a1");
    story.add(
        new Join(
            refusal(ErrorCode.NO_SUCH_TOPIC),
            HistoryBuilder.GROUP,
            List.of(HistoryBuilder.TOPIC, "no")));
    assertThat(story.broken("a1")).isEmpty();
    story.add(
        new Join(
            refusal(ErrorCode.NO_SUCH_TOPIC), HistoryBuilder.GROUP, List.of(HistoryBuilder.TOPIC)));
    assertThat(story.broken("a1")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_TERM,       1, 2, true",
    "STALE_TERM,       2, 1, false",
    "STALE_GENERATION, 2, 1, true",
    "STALE_GENERATION, 1, 2, false"
  })
  void findsACurrentTokenCalledStale(ErrorCode code, int term, int generation, boolean wrong) {
    story.answer(HistoryBuilder.token(1, 1), null);
    story.fetch(refusal(code), HistoryBuilder.token(1, 1), "");
    story.answer(HistoryBuilder.token(term, generation), null);
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  private CallRecord refusal(ErrorCode code) {
    return story.refused("client", code);
  }
}
