package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.checker.Operation.Identify;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordPromisesTest {
  private final HistoryBuilder story = new HistoryBuilder();

  @Test
  void anUnknownProduceMayGoEitherWay() {
    story.produce(story.failed("feed", HistoryBuilder.UNKNOWN), "a1");
    story.produce(story.failed("feed", HistoryBuilder.UNKNOWN), "a2");

    Verdict verdict = story.audit("a2");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsOnlyKeys(
            CoverageCase.UNKNOWN_PRODUCE_STORED, CoverageCase.UNKNOWN_PRODUCE_DROPPED);
  }

  @Test
  void aResendMayFindItsRecordStoredButMustNotStoreItAgain() {
    story.produce(story.failed("feed", HistoryBuilder.UNKNOWN), "a1");
    story.read("reader", new ReadStart.Earliest(), "a1");
    story.produce(story.failed("feed", HistoryBuilder.REFUSED), "a1");
    assertThat(story.broken("a1")).isEmpty();
    story.produce(story.ok("successor"), "a1");
    assertThat(story.broken("a1")).isEmpty();
    assertThat(story.audit("a1").reached()).containsKey(CoverageCase.RESENT_PRODUCE);
    assertThat(story.broken("a1 a1")).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void findsAResendThatWasWronglyTakenForStored() {
    story.produce(story.failed("feed", HistoryBuilder.UNKNOWN), "a1");
    story.publish("a1");
    assertThat(story.broken("")).containsExactly(Promise.NO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"a1, one, false", "a2, two, false", "a1, two, true", "a2, one, true"})
  void findsAnIdThatChangesOrIsShared(String record, String id, boolean wrong) {
    story.publish("a1 a2");
    story.add(new Identify(story.ok("reader"), HistoryBuilder.events("a1").getFirst(), "one", 0));
    story.add(new Identify(story.ok("reader"), HistoryBuilder.events(record).getFirst(), id, 0));
    assertThat(story.broken("a1 a2")).isEqualTo(wrong ? List.of(Promise.ONE_ID) : List.of());
  }

  @Test
  void countsWhatWasAcknowledgedJustBeforeItsCopiesWereAtRisk() {
    story.serve("b1 b2 b3");
    story.publish("a1");
    story.pass(2);
    story.publish("a2");
    story.during(FaultEffect.UNPLUGGED, "b1 b2", () -> story.pass(2));
    story.publish("a3");
    story.during(FaultEffect.UNPLUGGED, "b1 b2 b3", () -> story.pass(2));
    story.publish("a4 a5");
    story.during(FaultEffect.DISK, "b1", () -> story.pass(2));
    assertThat(story.audit("a1 a2 a3 a4 a5").reached())
        .containsEntry(CoverageCase.ACKNOWLEDGED_BEFORE_POWER_CUT, 1L)
        .containsEntry(CoverageCase.ACKNOWLEDGED_BEFORE_DISK_HARM, 2L);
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
    story.produce(story.failed("feed", HistoryBuilder.UNKNOWN), "a1");
    story.read("reader", new ReadStart.Earliest(), "a1");
    assertThat(story.broken("")).containsExactly(Promise.STORED_ONCE);
  }

  @Test
  void findsARecordThatNobodySent() {
    assertThat(story.broken("a1")).containsExactly(Promise.NO_INVENTION);
  }

  @Test
  void findsARefusedRecord() {
    story.produce(story.failed("feed", HistoryBuilder.REFUSED), "a1");
    assertThat(story.broken("a1")).containsExactly(Promise.NO_INVENTION);
  }

  @Test
  void findsARecordReadBeforeItWasSent() {
    story.read("reader", new ReadStart.Earliest(), "a1");
    story.publish("a1");
    assertThat(story.broken("a1")).contains(Promise.NO_INVENTION);
  }
}
