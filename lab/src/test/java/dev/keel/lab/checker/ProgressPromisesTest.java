package dev.keel.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.checker.Operation.Ask;
import dev.keel.lab.checker.Operation.Fetch;
import dev.keel.lab.checker.Operation.Hasty;
import dev.keel.lab.checker.Operation.Pinned;
import dev.keel.lab.checker.Operation.Reshape;
import dev.keel.lab.checker.Operation.Unadmitted;
import dev.keel.protocol.group.FencingToken;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressPromisesTest {
  private static final FencingToken TOKEN = HistoryBuilder.token(1, 1);

  private final HistoryBuilder story = new HistoryBuilder();

  @BeforeEach
  void serve() {
    story.serve("b1 b2 b3");
  }

  @ParameterizedTest
  @CsvSource({
    "DOWN,     b1,    1.9, false",
    "DOWN,     b1,    2.1, true",
    "PAUSED,   b1,    2.1, true",
    "CUT_OFF,  b1,    2.1, true",
    "DOWN,     other, 2.1, true",
    "DOWN,     b1 b2, 60,  false",
    "HINDERED, b1,    14.9, false",
    "HINDERED, b1,    15.1, true",
    "DISK,     b1,    15.1, true",
    "CLOCK,    b1,    15.1, true",
    "HINDERED, b1 b2, 60,  false",
    "PAUSED,   feed,  60,  false"
  })
  void findsASlowProduceOnlyWhereSpeedIsPromised(
      FaultEffect harm, String victims, double seconds, boolean late) {
    story.during(harm, victims, () -> story.produce(story.slow("feed", seconds), "a1"));
    assertBroken("a1", late, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"b1, 4.9, false", "b1, 5.1, true", "b1 b2, 14.9, false", "b1 b2, 15.1, true"})
  void findsACommitThatIsSlowAfterBrokersReturn(String victims, double seconds, boolean late) {
    CursorRef cursor = story.poll("ann", 1, "");
    story.during(FaultEffect.DOWN, victims, () -> story.pass(30));
    story.commit(story.slow("ann", seconds), cursor);
    assertBroken("", late, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false"})
  void findsAMemberWhoseEveryNewTokenIsStale(int generationsPerAttempt, boolean late) {
    CursorRef cursor = story.poll("ann", 1, "");
    for (int attempt = 0; attempt < 10; attempt++) {
      var token = HistoryBuilder.token(1, 1 + attempt * generationsPerAttempt);
      CallRecord stale = story.refused("ann", ErrorCode.STALE_GENERATION);
      story.add(new Operation.Commit(stale, HistoryBuilder.GROUP, token, cursor));
      story.pass(0.3);
    }
    assertBroken("", late, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({
    "DOWN,     b2,    60,   false",
    "PAUSED,   b2,    60,   false",
    "CUT_OFF,  b2,    60,   false",
    "DOWN,     b1,    2.1,  true",
    "DOWN,     other, 2.1,  true",
    "CLOCK,    b2,    15.1, true"
  })
  void anUnadmittedBrokerExcusesAWaitOnlyWhileAnotherIsAway(
      FaultEffect harm, String victim, double seconds, boolean late) {
    whileUnadmitted(
        "b1",
        () -> story.during(harm, victim, () -> story.produce(story.slow("feed", seconds), "a1")));

    assertBroken("a1", late, Promise.PROGRESS);
  }

  @Test
  void aBrokerThatHasBeenAdmittedExcusesNothing() {
    whileUnadmitted("b1", () -> story.pass(1));
    story.during(FaultEffect.DOWN, "b2", () -> story.produce(story.slow("feed", 2.1), "a1"));

    assertBroken("a1", true, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"14.9, false", "15.1, true"})
  void theReturnOfTheAwaitedBrokerMustEndTheWaitThoughNobodyWasAdmitted(
      double seconds, boolean late) {
    whileUnadmitted(
        "b1",
        () -> {
          story.during(FaultEffect.DOWN, "b2", () -> story.pass(30));
          story.produce(story.slow("feed", seconds), "a1");
        });

    assertBroken("a1", late, Promise.PROGRESS);
  }

  @Test
  void aLossOnTheHeelsOfAnotherIsGivenLonger() {
    story.during(FaultEffect.DOWN, "b1", () -> story.pass(30));
    story.during(FaultEffect.DOWN, "b2", () -> story.produce(story.slow("feed", 14), "a1"));
    assertBroken("a1", false, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"0.4, true", "0.6, false"})
  void findsAClientRefusedAgainAndAgain(double pause, boolean late) {
    for (int i = 0; i < 7; i++) {
      story.produce(story.failed("feed", HistoryBuilder.REFUSED), "a" + i);
      story.publish("b" + i);
      story.pass(pause);
    }
    assertBroken("b0 b1 b2 b3 b4 b5 b6", late, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({
    "feed,  0.024, 12, 0.2, true",
    "feed,  0.024, 12, 0.1, false",
    "feed,  0.024, 9,  0.4, false",
    "feed,  0.026, 12, 0.2, false",
    "other, 0.024, 12, 0.2, false"
  })
  void findsAHastyProducerStuckOnlyBesideOneThatIsAnsweredWellWithinItsTimeout(
      String host, double latency, int tries, double pause, boolean late) {
    story.add(new Hasty(story.ok("feed"), 50));
    List<String> stored = new ArrayList<>();
    for (int i = 0; i < tries; i++) {
      story.produce(story.failed("feed", HistoryBuilder.REFUSED), "a-refused" + i);
      stored.add("b" + i);
      story.produce(story.slow(host, latency).by("patient"), stored.getLast());
      story.pass(pause);
    }
    assertBroken(String.join(" ", stored), late, Promise.PROGRESS);
  }

  @Test
  void aPinnedProbeIsOwedNothing() {
    story.add(new Pinned(story.ok("probe")));
    story.produce(story.slow("probe", 60), "a1");
    assertBroken("a1", false, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({"4.9, false", "5.1, true"})
  void findsAGroupThatDoesNotSettle(double seconds, boolean late) {
    story.during(
        FaultEffect.DOWN,
        "b1",
        () -> story.add(new Ask(story.slow("ann", seconds), HistoryBuilder.GROUP, null)));
    assertBroken("", late, Promise.SETTLES);
    assertThat(story.audit("").reached()).containsKey(CoverageCase.TIMED_DURING_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, false", "2, 1, true", "2, 2, false"})
  void findsARecordWithheldFromItsHolder(int emptyPolls, int generation, boolean late) {
    story.publish("a1");
    for (int i = 0; i < emptyPolls; i++) {
      story.fetch(story.slow("ann", 1.1), TOKEN, "");
    }
    story.fetch(story.ok("ann"), HistoryBuilder.token(1, generation), "a1");
    assertBroken("a1", late, Promise.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({
    "true,  bob,   1.9, false",
    "true,  bob,   2.1, true",
    "false, bob,   2.1, true",
    "true,  other, 2.1, true"
  })
  void notEvenAReshapeWithASilentMemberExcusesAHoldersWait(
      boolean reshaped, String crashed, double seconds, boolean late) {
    story.poll("bob", 1, "");
    story.during(
        FaultEffect.DOWN,
        crashed,
        () -> {
          if (reshaped) {
            story.add(new Reshape(story.ok("operator"), HistoryBuilder.TOPIC));
          }
          story.publish("a1");
          story.poll("ann", 1, "");
          story.add(
              new Fetch(
                  story.slow("ann", seconds),
                  HistoryBuilder.GROUP,
                  null,
                  TOKEN.generation(),
                  HistoryBuilder.events("a1")));
        });
    assertBroken("a1", late, Promise.PROGRESS);
  }

  @Test
  void aReaderMayWaitLongForWhatIsSentLateOrComeLateForWhatIsOld() {
    story.read("reader", new ReadStart.Earliest(), "");
    story.readOn(story.slow("reader", 60), "");
    story.publish("a1 a2");
    story.readOn(story.ok("reader"), "a1");
    story.pass(60);
    story.readOn(story.ok("reader"), "a2");
    assertBroken("a1 a2", false, Promise.PROGRESS);
  }

  private void whileUnadmitted(String broker, Runnable part) {
    long began = story.now();
    part.run();
    story.add(new Unadmitted(story.okSince(began, "tester"), broker));
  }

  private void assertBroken(String log, boolean late, Promise promise) {
    assertThat(story.broken(log)).isEqualTo(late ? List.of(promise) : List.of());
  }
}
