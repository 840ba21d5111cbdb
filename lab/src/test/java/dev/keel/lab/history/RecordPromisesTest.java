package dev.keel.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.history.Operation.Identify;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aResendMayFindItsRecordStoredButMustNotStoreItAgain() {
    story.produce(story.failed("feed", Story.UNKNOWN), "a1");
    story.read("reader", new Beginning.Earliest(), "a1");
    story.produce(story.failed("feed", Story.REFUSED), "a1");
    assertThat(story.broken("a1")).isEmpty();
    story.produce(story.ok("successor"), "a1");
    assertThat(story.broken("a1")).isEmpty();
    assertThat(story.audit("a1").reached()).containsKey(HardCase.RESENT_PRODUCE);
    assertThat(story.broken("a1 a1")).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void findsAResendThatWasWronglyTakenForStored() {
    story.produce(story.failed("feed", Story.UNKNOWN), "a1");
    story.publish("a1");
    assertThat(story.broken("")).containsExactly(Promise.NO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"a1, one, false", "a2, two, false", "a1, two, true", "a2, one, true"})
  void findsAnIdThatChangesOrIsShared(String record, String id, boolean wrong) {
    story.publish("a1 a2");
    story.add(new Identify(story.ok("reader"), Story.events("a1").getFirst(), "one", 0));
    story.add(new Identify(story.ok("reader"), Story.events(record).getFirst(), id, 0));
    assertThat(story.broken("a1 a2")).isEqualTo(wrong ? List.of(Promise.ONE_ID) : List.of());
  }

  @Test
  void countsWhatWasAcknowledgedJustBeforeItsCopiesWereAtRisk() {
    story.serve("b1 b2 b3");
    story.publish("a1");
    story.pass(2);
    story.publish("a2");
    story.during(Harm.UNPLUGGED, "b1 b2", () -> story.pass(2));
    story.publish("a3");
    story.during(Harm.UNPLUGGED, "b1 b2 b3", () -> story.pass(2));
    story.publish("a4 a5");
    story.during(Harm.DISK, "b1", () -> story.pass(2));
    assertThat(story.audit("a1 a2 a3 a4 a5").reached())
        .containsEntry(HardCase.ACKNOWLEDGED_BEFORE_POWER_CUT, 1L)
        .containsEntry(HardCase.ACKNOWLEDGED_BEFORE_DISK_HARM, 2L);
    assertThat(story.broken("a1 a2 a4 a5")).containsExactly(Promise.NO_LOSS);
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
