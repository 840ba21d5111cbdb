package dev.keel.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerPromisesTest {
  private final Story story = new Story();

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
    story.add(new Operation.Ask(refusal(ErrorCode.NO_SUCH_GROUP), Story.GROUP, null));
    story.poll("ann", 1, "");
    assertThat(story.broken("")).isEmpty();

    story.add(new Operation.Ask(refusal(ErrorCode.NO_SUCH_GROUP), Story.GROUP, null));
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsAGoodCursorCalledInvalid() {
    var saved = new Beginning.Saved(story.read("first", new Beginning.Earliest(), ""));
    story.add(new Operation.Open(refusal(ErrorCode.INVALID_CURSOR), Story.TOPIC, saved));
    assertThat(story.broken("")).containsExactly(Promise.NO_WRONG_ANSWERS);
  }

  @Test
  void findsAProduceThatFailsAfterHealing() {
    story.add(new Operation.Healed(story.ok("tester"), List.of()));
    story.produce(refusal(ErrorCode.UNAVAILABLE), "a1");
    assertThat(story.broken("")).containsExactly(Promise.PROGRESS);
  }

  private Call refusal(ErrorCode code) {
    return story.failed("client", Failure.refused(code, "No."));
  }
}
