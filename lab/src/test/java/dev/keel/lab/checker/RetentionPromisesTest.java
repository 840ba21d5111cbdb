package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Delete;
import dev.keel.lab.checker.Operation.Retain;
import dev.keel.lab.checker.Operation.Skip;
import dev.keel.protocol.group.Generation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic keeps records for ten seconds. */
class RetentionPromisesTest {
  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void retain() {
    story.add(new Retain(story.ok("operator"), HistoryBuilder.TOPIC, 10_000, 0));
  }

  @ParameterizedTest
  @CsvSource({"10.1, a2 a3, false", "10.1, '', false", "9.9, a2 a3, true", "10.1, a1 a3, true"})
  void findsARecordGoneTooSoonOrOutOfTurn(double seconds, String kept, boolean lost) {
    story.publish("a1 a2 a3");
    story.pass(seconds);
    assertThat(story.broken(kept)).isEqualTo(lost ? List.of(Promise.NO_LOSS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"10.1, false", "9.9, true"})
  void findsARecordGoneThatWasStillYoungWhenRetentionWasSwitchedOff(double seconds, boolean lost) {
    story.publish("a1 a2");
    story.pass(seconds);
    story.add(new Retain(story.ok("operator"), HistoryBuilder.TOPIC, 0, 0));
    story.pass(60);
    assertThat(story.broken("a2")).isEqualTo(lost ? List.of(Promise.NO_LOSS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"a2#4096:0, false", "a2#3000:0, true"})
  void findsLessKeptThanALimitOnSizeAsks(String kept, boolean lost) {
    HistoryBuilder sized = new HistoryBuilder();
    sized.add(new Retain(sized.ok("operator"), HistoryBuilder.TOPIC, 0, 4096));
    sized.publish("a1 " + kept);
    assertThat(sized.broken(kept)).isEqualTo(lost ? List.of(Promise.NO_LOSS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"true, a3", "true, ''", "false, a3", "false, ''"})
  void findsAReaderCarriedPastExpiredRecordsUnasked(boolean asks, String kept) {
    story.publish("a1 a2 a3");
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), "a1");
    story.pass(11);
    story.read("second", new ReadStart.Saved(cursor), "");
    skipIf(asks, "second");
    story.readOn(story.ok("second"), "a3");
    assertThat(story.broken(kept)).isEqualTo(asks ? List.of() : List.of(Promise.NO_GAPS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsAGroupCarriedPastExpiredRecordsUnasked(boolean asks) {
    story.publish("a1 a2 a3");
    story.commit(story.poll("ann", 1, "a1"));
    story.pass(11);
    skipIf(asks, "bob");
    story.poll("bob", 2, "a3");
    assertThat(story.broken("a3")).isEqualTo(asks ? List.of() : List.of(Promise.NO_GAPS));
  }

  @Test
  void oneSkipDoesNotExcuseTheNext() {
    story.publish("a1 a2");
    story.read("reader", new ReadStart.Earliest(), "");
    skipIf(true, "reader");
    story.readOn(story.ok("reader"), "a1 a2");
    story.publish("a3 a4");
    story.pass(11);
    story.readOn(story.ok("reader"), "a4");
    assertThat(story.broken("a4")).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void aSkipDoesNotExcuseMissingWhatIsKept() {
    story.publish("a1 a2 a3");
    story.pass(11);
    story.read("reader", new ReadStart.Earliest(), "");
    skipIf(true, "reader");
    story.readOn(story.ok("reader"), "a3");
    assertThat(story.broken("a2 a3")).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void theEarliestIsTheOldestKeptAndACursorGoesOnFromWhatItsReaderHad() {
    story.publish("a1 a2 a3");
    story.pass(11);
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), "a2");
    story.read("second", new ReadStart.Saved(cursor), "a3");
    story.poll("ann", 1, "a2 a3");
    assertThat(story.broken("a3")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1 a2", "a1"})
  void findsAResumeThatReplaysWhatHasExpiredSince(String replayed) {
    story.publish("a1 a2");
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), "a1 a2");
    story.read("second", new ReadStart.Saved(cursor), replayed);
    story.pass(11);
    assertThat(story.broken("")).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsAGapInAFirstPageOfRecordsThatWereOldEnoughToGo() {
    story.publish("a1 a2 a3");
    story.pass(11);
    story.read("reader", new ReadStart.Earliest(), "a1 a3");
    assertThat(story.broken("")).containsExactly(Promise.NO_GAPS);
  }

  @Test
  void findsTwoOrdersOfExpiredRecordsThatWereSentTogether() {
    long early = story.now();
    story.produce(story.ok("one"), "a1");
    story.produce(story.okSince(early, "other"), "a2");
    story.read("first", new ReadStart.Earliest(), "a2 a1");
    story.pass(11);
    assertThat(story.broken("")).isEmpty();
    story.poll("ann", 1, "a1 a2");
    assertThat(story.broken("")).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsExpiredRecordsReadOutOfOrder() {
    story.publish("a1 a2");
    story.read("reader", new ReadStart.Earliest(), "a2 a1");
    story.pass(11);
    assertThat(story.broken("")).containsExactly(Promise.NO_REPLAY);
  }

  @Test
  void findsARecordBilledTwiceBeforeItExpired() {
    story.publish("a1");
    story.commit(story.poll("ann", 1, "a1"));
    story.commit(story.poll("bob", 2, "a1"));
    story.pass(11);
    assertThat(story.broken("")).containsExactly(Promise.BILLED_ONCE);
  }

  @ParameterizedTest
  @CsvSource({"11, '', false", "9, '', true", "11, a1, true"})
  void findsACursorCalledExpiredThoughNothingHad(double seconds, String kept, boolean wrong) {
    story.read("reader", new ReadStart.Earliest(), "");
    story.publish("a1");
    story.pass(seconds);
    story.readOn(story.refused("reader", ErrorCode.CURSOR_EXPIRED), "");
    story.pass(11);
    assertThat(story.broken(kept)).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"a1, false", "a1 b1, true"})
  void findsACommittedCursorCalledExpiredThoughItHadPassedAllThatHad(String billed, boolean wrong) {
    story.publish("a1 b1");
    story.commit(story.poll("ann", 1, billed));
    story.pass(11);
    story.read(
        "reader",
        new ReadStart.Committed(story.ok("operator"), HistoryBuilder.GROUP, new Generation(1)),
        "");
    story.readOn(story.refused("reader", ErrorCode.CURSOR_EXPIRED), "");
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"a1, false", "a1 b1, true"})
  void andLikewiseASavedOne(String read, boolean wrong) {
    story.publish("a1 b1");
    CursorRef cursor = story.read("first", new ReadStart.Earliest(), read);
    story.pass(11);
    story.read("second", new ReadStart.Saved(cursor), "");
    story.readOn(story.refused("second", ErrorCode.CURSOR_EXPIRED), "");
    assertThat(story.broken("")).isEqualTo(wrong ? List.of(Promise.NO_WRONG_ANSWERS) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"b1, true", "b1 client, true", "b1 b2, false"})
  void oneWrongClockDoesNotExcuseARecordGoneTooSoon(String wrongClocks, boolean lost) {
    story.add(new Operation.Serving(story.ok("tester"), HistoryBuilder.words("b1 b2 b3")));
    story.during(FaultEffect.CLOCK, wrongClocks, () -> story.publish("a1 a2"));
    assertThat(story.broken("a2")).isEqualTo(lost ? List.of(Promise.NO_LOSS) : List.of());
  }

  @Test
  void findsAGapInATopicThatWasDeletedLater() {
    story.publish("a1 a2 a3");
    story.read("reader", new ReadStart.Earliest(), "a1 a3");
    story.add(new Delete(story.ok("operator"), HistoryBuilder.TOPIC));
    assertThat(story.broken("")).containsExactly(Promise.NO_GAPS);
  }

  private void skipIf(boolean asks, String client) {
    if (asks) {
      story.add(new Skip(story.ok(client)));
    }
  }
}
