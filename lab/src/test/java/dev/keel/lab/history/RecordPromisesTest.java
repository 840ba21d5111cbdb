package dev.keel.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecordPromisesTest {
  private final Story story = new Story();

  @Test
  void anUnknownProduceMayGoEitherWay() {
    story.produce(story.failed("feed", Story.UNKNOWN), "a1");
    story.produce(story.failed("feed", Story.UNKNOWN), "a2");

    Verdict verdict = story.audit("a2");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsOnlyKeys(HardCase.UNKNOWN_PRODUCE_STORED, HardCase.UNKNOWN_PRODUCE_DROPPED);
  }

  @Test
  void findsALostRecord() {
    story.publish("a1 a2");
    assertThat(story.broken("a1")).containsExactly(Promise.NO_LOSS);
  }

  @Test
  void findsARecordStoredTwice() {
    story.publish("a1 a2");
    assertThat(story.broken("a1 a2 a2")).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void findsARecordThatWasSeenAndVanished() {
    story.produce(story.failed("feed", Story.UNKNOWN), "a1");
    story.read("reader", new Beginning.Earliest(), "a1");
    assertThat(story.broken("")).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void findsARecordThatNobodySent() {
    assertThat(story.broken("a1")).containsExactly(Promise.NO_INVENTION);
  }

  @Test
  void findsARefusedRecord() {
    story.produce(story.failed("feed", Story.REFUSED), "a1");
    assertThat(story.broken("a1")).containsExactly(Promise.NO_INVENTION);
  }

  @Test
  void findsARecordReadBeforeItWasSent() {
    story.read("reader", new Beginning.Earliest(), "a1");
    story.publish("a1");
    assertThat(story.broken("a1")).contains(Promise.NO_INVENTION);
  }
}
