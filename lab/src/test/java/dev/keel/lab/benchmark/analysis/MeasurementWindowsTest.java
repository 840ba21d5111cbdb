package dev.keel.lab.benchmark.analysis;

import static dev.keel.lab.benchmark.analysis.TraceFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.analysis.TraceFixture.Planned;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Population;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which pairs each figure looks at, when there are faults, churn, and slow and late groups. */
class MeasurementWindowsTest {
  private static final String FAULT = "\"faults\": [{\"at_s\": 10, \"for_s\": 10}]";

  @TempDir Path folder;

  @Test
  void aFaultWindowCountsForTheStallButNotForSteadyFigures() {
    TraceFixture history = history(FAULT);
    history.publishes.replaceAll(
        (event, sent) ->
            event.isIn(8, 30)
                ? new TraceFixture.Publish(event.nanos(), event.nanos() + 99 * MS, CallResult.OK)
                : sent);
    history.allGroupsRead((event, group) -> event.isIn(8, 30) ? 99 * MS : 5 * MS);
    history.readerOf(0).commits(29.9, 30.9, CallResult.OK);

    Scores scores = history.judge(folder);

    assertThat(Arrays.asList(scores.steadyP999Ms(), scores.ackP99Ms(), scores.commitP99Ms()))
        .containsExactly(5.0, 2.0, null);
    assertThat(Arrays.asList(scores.pairStallMaxMs(), scores.stallMaxMs()))
        .containsExactly(99.0, 1000.0);
    assertThat(scores.phases().getFirst().pairs())
        .isEqualTo(
            6
                * history.events.stream()
                    .filter(event -> event.isIn(1, 8) || event.isIn(30, 51))
                    .count());
    assertThat(scores.settleS()).extracting(Scores.Settling::seconds).containsExactly(0.0, 0.0);
  }

  @Test
  void settlingEndsWithTheLastBadSecondBeforeTheNextEdgeOrTheWindowsClose() {
    TraceFixture history = history(FAULT);
    history.allGroupsRead(
        (event, group) ->
            event.isIn(9, 11) || event.isIn(12, 13) || event.isIn(30, 31) ? 101 * MS : 5 * MS);
    history.readerOf(0).commits(25.5, 26.6, CallResult.OK);

    Scores scores = history.judge(folder);

    assertThat(scores.settleS())
        .containsExactly(
            new Scores.Settling(0, Scores.Edge.START, 10, 3),
            new Scores.Settling(0, Scores.Edge.END, 20, 6));
    assertThat(scores.shortfalls(history.population.workload()))
        .contains("settle_s from 20.0 s is 6.0, over 5");
  }

  @Test
  void onePairOverASecondMakesItsSecondBad() {
    TraceFixture history = history(FAULT);
    Planned unlucky =
        history.events.stream().filter(event -> event.isIn(13, 14)).findFirst().orElseThrow();
    history.allGroupsRead(
        (event, group) -> group == 0 && event.equals(unlucky) ? 1001 * MS : 5 * MS);

    assertThat(history.judge(folder).settleS())
        .extracting(Scores.Settling::seconds)
        .containsExactly(4.0, 0.0);
  }

  @Test
  void theStallHasALimitOnlyWhereFaultsHitOneBrokerAtATime() {
    assertThat(limitsTheStall("{'at_s': 10, 'for_s': 5}, {'at_s': 15}")).isTrue();
    assertThat(limitsTheStall("{'at_s': 10}, {'at_s': 12, 'target': 'previous', 'count': 2}"))
        .isTrue();
    assertThat(limitsTheStall("{'at_s': 10, 'count': 2, 'for_s': 5}")).isFalse();
    assertThat(limitsTheStall("{'at_s': 10, 'for_s': 5}, {'at_s': 14}")).isFalse();
    assertThat(limitsTheStall("{'at_s': 10}, {'at_s': 40}")).isFalse();
  }

  @Test
  void aChurnWindowCountsOnlyForItsHandoverAndOnlyForItsGroup() {
    TraceFixture history = history("\"churn_per_s\": 0.05, \"faults\": [{\"at_s\": 66}]");
    List<Population.Replacement> churn = history.population.churn();
    history.allGroupsRead(
        (event, group) -> {
          int window =
              IntStream.range(0, 3)
                  .filter(i -> churn.get(i).group() == group && event.isIn(9 + 20 * i, 25 + 20 * i))
                  .findAny()
                  .orElse(3);
          return List.of(2001, 11_000, 13_000, 5).get(window) * MS;
        });
    history.readerOf(churn.get(1).group()).commits(30, 40, CallResult.UNKNOWN);

    Scores scores = history.judge(folder);

    assertThat(scores.stallMaxMs()).isEqualTo(5);
    assertThat(scores.phases().getFirst().pairs())
        .isEqualTo(
            history.events.stream()
                .filter(event -> event.isIn(1, 51))
                .mapToLong(
                    event -> event.isIn(9, 25) || event.isIn(29, 45) || event.isIn(49, 65) ? 5 : 6)
                .sum());
    assertThat(scores.handoverMaxMs()).isEqualTo(new Scores.Handovers(2001.0, 11_000.0, 13_000.0));
    assertThat(scores.shortfalls(history.population.workload()))
        .containsExactly("handover_max_ms for a leave is 2001.0, over 2000");
  }

  /** The commit was due before the churn window, and a fault held it up until the crash. */
  @Test
  void aCommitEndsWhenTheScheduleSilencesItsMember() {
    TraceFixture history = history("\"churn_per_s\": 0.05");
    history.allGroupsRead((event, group) -> 5 * MS);
    Population.Replacement crash = history.population.churn().get(1);
    history.reader(crash.oldMember(), 0, 1).commits(26, 56, CallResult.UNKNOWN);
    assertThat(history.judge(folder).commitStallMaxMs()).isEqualTo(5000);

    Population.Replacement leave = history.population.churn().getFirst();
    history.reader(leave.oldMember(), 0, 1).commits(6, 36, CallResult.UNKNOWN);
    assertThat(history.judge(folder).commitStallMaxMs()).isEqualTo(Double.POSITIVE_INFINITY);
  }

  @Test
  void slowAndLateGroupsMustGetEverythingButAreNotPrompt() {
    TraceFixture history = history("\"slow_share\": 0.1, \"late_share\": 0.1");
    history.allGroupsRead(
        (event, group) ->
            switch (history.population.groups().get(group).pace()) {
              case PROMPT -> 5 * MS;
              case SLOW -> event.isIn(0, 1) ? MS : 100_000 * MS;
              case LATE ->
                  (event.id() == 0 ? 53_500 : event.isIn(0, 51) ? 52_000 : 70_000) * MS
                      - event.nanos();
            });

    Scores scores = history.judge(folder);

    assertThat(scores.stallMaxMs()).isEqualTo(5);
    assertThat(scores.catchUpS()).isEqualTo(2.5);
    assertThat(scores.undelivered()).isEqualTo(scores.scheduledEvents());
  }

  private boolean limitsTheStall(String faults) {
    TraceFixture history = history(("'faults': [" + faults + "]").replace('\'', '"'));
    return history.judge(folder).shortfalls(history.population.workload()).stream()
        .anyMatch(reason -> reason.startsWith("stall_max_ms"));
  }

  /** Six groups read one topic. The scored phases run from 1 s to 51 s, and on to 61 s. */
  private static TraceFixture history(String fields) {
    return new TraceFixture(
        "{\"groups\": 6, "
            + fields
            + """
        , "phases": [{"seconds": 1, "rate": 50}, {"seconds": 50, "rate": 50}, {"seconds": 10, "rate": 50}]}
        """);
  }
}
