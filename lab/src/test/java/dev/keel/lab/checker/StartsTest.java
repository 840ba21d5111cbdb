package dev.keel.lab.checker;

import static dev.keel.lab.checker.HistoryBuilder.GROUP;
import static dev.keel.lab.checker.HistoryBuilder.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.checker.Operation.Finish;
import dev.keel.lab.checker.Operation.Identify;
import dev.keel.lab.checker.Operation.Join;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readers and groups that begin at a time, or at the latest. Record "a2" is stamped 20. */
class StartsTest {
  private static final ReadStart LATEST = new ReadStart.Latest();
  private static final ReadStart EARLIEST = new ReadStart.Earliest();

  private final HistoryBuilder story = new HistoryBuilder();

  @ParameterizedTest(name = "from {0}, {1}: {2}")
  @CsvSource({
    "20, a2 a3 a4,",
    "21, a3 a4,",
    "21, a2 a3 a4, NO_WRONG_ANSWERS",
    "20, a3 a4,    NO_GAPS",
    "99, a4,",
    "99, '',       NO_GAPS"
  })
  void aReaderBeginsAtTheFirstRecordOfItsTimeOrElseAtTheEnd(
      long millis, String read, @Nullable Promise broken) {
    publish("a1 a2 a3");
    story.read("reader", new ReadStart.Time(millis), "");
    publish("a4");
    story.readOn(story.ok("reader"), read);
    story.add(new Finish(story.ok("reader")));

    assertBroken("a1 a2 a3 a4", broken);
  }

  @ParameterizedTest
  @CsvSource({"a2 a3,", "a3, NO_GAPS", "a1 a2 a3, NO_WRONG_ANSWERS"})
  void aCursorThatWasSavedBeforeAnyRecordKeepsItsReadersStart(
      String read, @Nullable Promise broken) {
    publish("a1");
    CursorRef saved = story.read("first", LATEST, "");
    publish("a2 a3");
    story.read("second", new ReadStart.Saved(saved), read);

    assertBroken("a1 a2 a3", broken);
  }

  @ParameterizedTest
  @CsvSource({"a2 a3,", "a3, NO_GAPS", "a1 a2 a3, NO_WRONG_ANSWERS"})
  void aGroupBeginsAtItsTime(String read, @Nullable Promise broken) {
    publish("a1 a2 a3");
    join(story.ok("ann"), new ReadStart.Time(20));
    story.poll("ann", 1, read);

    assertBroken("a1 a2 a3", broken);
  }

  @ParameterizedTest
  @CsvSource({"a2 a3,", "a3, NO_GAPS", "a1 a2 a3, NO_WRONG_ANSWERS"})
  void onlyTheFirstJoinDecidesTheStartThoughItsMemberGotNothing(
      String read, @Nullable Promise broken) {
    publish("a1");
    join(story.ok("ann"), LATEST);
    publish("a2");
    join(story.ok("bob"), LATEST);
    join(story.ok("cy"), EARLIEST);
    publish("a3");
    story.poll("cy", 3, read);

    assertBroken("a1 a2 a3", broken);
  }

  @ParameterizedTest
  @CsvSource({"a1 b1 a2 b2,", "a2 b2,", "a1 a2 b2, NO_WRONG_ANSWERS"})
  void aJoinOfUnknownOutcomeDecidesTheStartOfAllKeysOrOfNone(
      String read, @Nullable Promise broken) {
    publish("a1 b1");
    join(story.failed("joiner", HistoryBuilder.UNKNOWN), EARLIEST);
    join(story.ok("ann"), LATEST);
    publish("a2 b2");
    story.poll("ann", 2, read);

    assertBroken("a1 b1 a2 b2", broken);
  }

  @Test
  void aLaterHolderDoesNotGoBackBehindTheStart() {
    publish("a1");
    join(story.ok("ann"), LATEST);
    publish("a2");
    story.poll("ann", 1, "a2");
    story.poll("bob", 2, "a1 a2");

    assertThat(story.broken("a1 a2")).contains(Promise.CURSOR_NEVER_BACK);
  }

  /** The first record's timestamp is 90 s, and later ones show it to be wrong. */
  @ParameterizedTest(name = "from {0}, {1}: {2}")
  @CsvSource({
    "20000, a3000,",
    "20000, a9000 a2 a3000,",
    "20000, '', NO_GAPS",
    "4000, a3000, NO_GAPS"
  })
  void aTimestampFromTheFutureMayBePassedOnlyIfItsRecordIsShownToBeOlder(
      long millis, String read, @Nullable Promise broken) {
    story.during(FaultEffect.CLOCK, "b1", () -> publish("a9000 a2 a3000"));
    story.read("reader", new ReadStart.Time(millis), read);
    story.add(new Finish(story.ok("reader")));

    assertBroken("a9000 a2 a3000", broken);
  }

  @ParameterizedTest
  @CsvSource({"a3000, NO_GAPS", "a2 a3000, NO_WRONG_ANSWERS"})
  void timestampsThatFallWithNoClockFaultExcuseNothing(String read, Promise broken) {
    publish("a9000 a2 a3000");
    story.read("reader", new ReadStart.Time(20_000), read);

    assertBroken("a9000 a2 a3000", broken);
  }

  @Test
  void norDoesAClientsWrongClock() {
    story.serve("b1 b2 b3");
    story.during(FaultEffect.TIME_OF_DAY, "other", () -> publish("a9000 a2 a3000"));
    story.read("reader", new ReadStart.Time(20_000), "a3000");

    assertBroken("a9000 a2 a3000", Promise.NO_GAPS);
  }

  @Test
  void aLaterTimestampFromThePastDoesNotExcusePassingARightOne() {
    publish("a9000");
    story.during(FaultEffect.CLOCK, "b1", () -> publish("a2 a3000"));
    story.read("reader", new ReadStart.Time(20_000), "a3000");

    assertBroken("a9000 a2 a3000", Promise.NO_GAPS);
  }

  @Test
  void aRecordHasOneTimestamp() {
    publish("a1");
    story.add(new Identify(story.ok("reader"), HistoryBuilder.events("a1").getFirst(), "a1", 11));

    assertBroken("a1", Promise.ONE_ID);
  }

  private void publish(String values) {
    story.publish(values);
    for (AppRecord event : HistoryBuilder.events(values)) {
      long millis = 10 * Long.parseLong(event.value().substring(1));
      story.add(new Identify(story.ok("auditor"), event, event.value(), millis));
    }
  }

  private void join(CallRecord call, ReadStart start) {
    story.add(new Join(call, GROUP, List.of(TOPIC), start));
  }

  private void assertBroken(String audited, @Nullable Promise broken) {
    assertThat(story.broken(audited)).isEqualTo(broken == null ? List.of() : List.of(broken));
  }
}
