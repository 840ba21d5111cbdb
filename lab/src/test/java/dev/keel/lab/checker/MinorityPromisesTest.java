package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Join;
import dev.keel.lab.checker.Operation.Partition;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each client is confined to the side that names it. */
class MinorityPromisesTest {
  private static final String ALONE = "b1 few|b2 b3 b4 b5 many";
  private static final String TWO_OF_FIVE = "b1 b2 few|b3 b4 b5 many";

  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void serve() {
    story.serve("b1 b2 b3 b4 b5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"produce", "commit", "join", "heartbeat"})
  void findsAnOkFromALoneBroker(String kind) {
    story.publish("a1");
    CursorRef cursor = story.poll("few", 1, "a1");
    cut(
        ALONE,
        () -> {
          CallRecord call = story.ok("few");
          switch (kind) {
            case "produce" -> story.produce(call, "a1");
            case "commit" -> story.commit(call, cursor);
            case "join" -> story.add(new Join(call, HistoryBuilder.GROUP, List.of()));
            default -> story.add(new Ask(call, HistoryBuilder.GROUP, null));
          }
        });
    assertThat(story.broken("a1")).containsExactly(Promise.MINORITY_REFUSES);
  }

  @Test
  void aLoneBrokerMayRefuseServeOldRecordsAndFinishWhatOutlastsTheCut() {
    story.publish("a1");
    CursorRef cursor = story.poll("few", 1, "a1");
    story.commit(cursor);
    long early = story.now();
    long[] late = new long[1];
    cut(
        ALONE,
        () -> {
          story.produce(story.okSince(early, "few"), "a2");
          story.produce(story.refused("few", ErrorCode.MINORITY), "b1");
          story.produce(story.ok("many"), "a3");
          story.poll("few", 1, "a2");
          story.commit(cursor);
          late[0] = story.now();
        });
    story.produce(story.okSince(late[0], "few"), "a4");
    Verdict verdict = story.audit("a1 a2 a3 a4");
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.reached())
        .containsKeys(CoverageCase.FAILED_AT_LONE_BROKER, CoverageCase.TOLD_OF_MINORITY);
  }

  @ParameterizedTest
  @CsvSource({"a1 a2 b1, false", "a1 a2 a3, true"})
  void findsAKeyTakenOnBothSidesByTurns(String records, boolean wrong) {
    List<String> values = HistoryBuilder.words(records);
    cut(
        TWO_OF_FIVE,
        () -> {
          story.produce(story.ok("few"), values.get(0));
          story.produce(story.ok("many"), values.get(1));
          story.produce(story.ok("few"), values.get(2));
        });
    assertThat(story.broken(records)).isEqualTo(expected(wrong));
  }

  @ParameterizedTest
  @CsvSource({
    TWO_OF_FIVE + ", 4.9, false",
    TWO_OF_FIVE + ", 5.1, true",
    "b1 b2 few|b3 b4 many, 5.1, false",
    "b1 b2 few|b3 b4 many|b5, 5.1, true"
  })
  void findsAnOkFromFewerThanHalfOnceTheyMustKnow(String sides, double seconds, boolean wrong) {
    cut(sides, () -> produceAfter(seconds));
    assertThat(story.broken("a1")).isEqualTo(expected(wrong));
  }

  @Test
  void aBrokerThatWasLostLongBeforeMayBeOffTheRoster() {
    story.during(
        FaultEffect.DOWN,
        "b5",
        () -> {
          story.pass(60);
          cut(TWO_OF_FIVE, () -> produceAfter(6));
        });
    assertThat(story.broken("a1")).isEmpty();
  }

  @Test
  void aBrokerThatWasAwayForAMomentIsStillCounted() {
    story.during(FaultEffect.DOWN, "b5", () -> story.pass(1));
    story.pass(4.5);
    cut(TWO_OF_FIVE, () -> produceAfter(6));
    assertThat(story.broken("a1")).containsExactly(Promise.MINORITY_REFUSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PAUSED", "HINDERED"})
  void aBrokerThatStallsIsGivenNoLonger(FaultEffect harm) {
    cut(
        TWO_OF_FIVE,
        () -> {
          story.during(harm, "b1", () -> story.pass(5));
          produceAfter(0.1);
        });
    assertThat(story.broken("a1")).containsExactly(Promise.MINORITY_REFUSES);
  }

  @Test
  void aBrokerCannotCountTheSecondsWhileItsClockStands() {
    cut(TWO_OF_FIVE, () -> story.during(FaultEffect.CLOCK, "b1", () -> produceAfter(6)));
    assertThat(story.broken("a1")).isEmpty();
  }

  @Test
  void aPartitionOfUnknownBrokersIsNotPassedOver() {
    cut("x few|y z", () -> {});
    assertThatThrownBy(() -> story.audit("")).isInstanceOf(IllegalArgumentException.class);
  }

  private void produceAfter(double seconds) {
    story.pass(seconds);
    story.produce(story.ok("few"), "a1");
  }

  private void cut(String sides, Runnable part) {
    List<List<String>> names =
        Pattern.compile("\\|").splitAsStream(sides).map(HistoryBuilder::words).toList();
    story.during(
        FaultEffect.CUT_OFF,
        String.join(" ", names.getFirst()),
        () -> {
          long began = story.now();
          part.run();
          story.add(new Partition(story.okSince(began, "tester"), names));
        });
  }

  private static List<Promise> expected(boolean wrong) {
    return wrong ? List.of(Promise.MINORITY_REFUSES) : List.of();
  }
}
