package dev.keel.lab.benchmark.analysis;

import static dev.keel.lab.benchmark.analysis.TraceFixture.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.keel.lab.benchmark.analysis.TraceFixture.Planned;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.checker.rules.ViolationKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs with no fault and no churn. Each topic has two groups. */
class ScoreCalculatorTest {
  @TempDir Path folder;

  private final TraceFixture history =
      new TraceFixture(
          """
      {"topics": 12, "groups": 24, "topic_skew": 2.5, "keys_per_topic": 400,
       "phases": [{"seconds": 2, "rate": 500}, {"seconds": 20, "rate": 1000}, {"seconds": 2, "rate": 500}]}
      """);

  private final List<Planned> scored =
      history.events.stream().filter(event -> event.isIn(2, 24)).toList();

  @Test
  void aPerfectSystemMeetsTheTarget() {
    history.allGroupsRead((event, group) -> event.isIn(0, 2) ? 900 * MS : 5 * MS);
    history.readerOf(0).commits(1, 1.9, CallResult.OK);
    history.readerOf(0).commits(23, 23.004, CallResult.OK);

    Scores scores = history.judge(folder);

    assertThat(scores.correct()).isTrue();
    assertThat(shortfalls(scores)).isEmpty();
    assertThat(
            Arrays.asList(
                scores.stallMaxMs(),
                scores.pairStallMaxMs(),
                scores.steadyP50Ms(),
                scores.steadyP99Ms(),
                scores.steadyP999Ms(),
                scores.worstSecondP99Ms()))
        .containsOnly(5.0);
    assertThat(
            Arrays.asList(
                scores.commitStallMaxMs(),
                scores.commitP99Ms(),
                scores.ackP99Ms(),
                scores.sendLagP99Ms(),
                scores.catchUpS()))
        .containsExactly(4.0, 4.0, 2.0, 0.0, null);
    assertThat(List.of(scores.scheduledEvents(), scores.acknowledgedEvents()))
        .containsOnly((long) scored.size());
    assertThat(List.of(scores.pairs(), scores.deliveries())).containsOnly(2L * scored.size());
    assertThat(scores.timeline())
        .hasSize(22)
        .first()
        .isEqualTo(
            new Scores.Second(
                2, 2 * scored.stream().filter(event -> event.isIn(2, 3)).count(), 5, 5, 5));
    assertThat(scores.worstTopics()).isEmpty();
    assertThat(folder.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void percentilesAreThoseOfTheWorstPhaseToWithinOnePercentAndNeverLower() {
    Function<Planned, Long> wait =
        event -> (event.id() * 7919L % 1000 + 1) * (event.isIn(22, 24) ? 90_001 : 1001);
    history.allGroupsRead((event, group) -> wait.apply(event));
    List<Long> sorted =
        scored.stream().filter(event -> event.isIn(22, 24)).map(wait).sorted().toList();

    Scores scores = history.judge(folder);

    Map.of(
            0.5,
            requireNonNull(scores.steadyP50Ms()),
            0.99,
            requireNonNull(scores.steadyP99Ms()),
            0.999,
            requireNonNull(scores.steadyP999Ms()))
        .forEach(
            (share, figure) -> {
              double exact = sorted.get((int) Math.ceil(share * sorted.size()) - 1) / 1e6;
              assertThat(figure).isBetween(exact, exact * 1.01);
            });
    assertThat(scores.phases().getFirst().p99Ms()).isCloseTo(0.99, withinPercentage(2));
    assertThat(shortfalls(scores)).singleElement().asString().startsWith("steady_p99_ms is 89.");
  }

  @Test
  void eventsThatWereNeverSentStayInEveryPercentile() {
    List<Planned> unsent = scored.subList(0, scored.size() / 50);
    unsent.forEach(history.publishes::remove);
    history.log.removeAll(Set.copyOf(unsent));
    history.allGroupsRead((event, group) -> 5 * MS);

    Scores scores = history.judge(folder);

    assertThat(scores.violations()).isEmpty();
    assertThat(scores.correct()).isFalse();
    assertThat(scores.undelivered()).isEqualTo(2L * unsent.size());
    assertThat(scores.acknowledgedEvents()).isEqualTo(scored.size() - unsent.size());
    assertThat(Arrays.asList(scores.steadyP99Ms(), scores.ackP99Ms(), scores.stallMaxMs()))
        .containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void whatFirstArrivesAfterTheDrainIsUndeliveredEvenIfItIsOfTheWarmUp() {
    Map<Planned, Long> heldNanos =
        Map.of(
            history.events.getFirst(),
            54_001 * MS,
            scored.get(0),
            54_001 * MS,
            scored.get(1),
            54_000 * MS);
    history.allGroupsRead(
        (event, group) -> heldNanos.getOrDefault(event, event.nanos() + MS) - event.nanos());

    Scores scores = history.judge(folder);

    assertThat(scores.undelivered()).isEqualTo(4);
    assertThat(scores.deliveries()).isEqualTo(scores.pairs() - 2);
    assertThat(shortfalls(scores)).contains("undelivered is 4, not 0");
  }

  @Test
  void aStalledBrokerHidesFromThePercentilesButNotFromTheMaximum() {
    history.allGroupsRead(
        (event, group) ->
            event.topic() == 0 && event.key() < 20 && event.isIn(10, 11) ? 3000 * MS : 5 * MS);

    Scores scores = history.judge(folder);

    assertThat(scores.steadyP99Ms()).isCloseTo(5, withinPercentage(1));
    assertThat(scores.worstSecondP99Ms()).isEqualTo(3000);
    assertThat(shortfalls(scores)).containsExactly("stall_max_ms is 3000.0, over 2000");
  }

  @Test
  void aStarvedTopicIsNamedThoughItIsTooQuietToMoveAPercentile() {
    List<Planned> twoOfAQuietTopic =
        scored.stream().filter(event -> event.topic() == 11).limit(2).toList();
    history.allGroupsRead(
        (event, group) ->
            group == 8 || twoOfAQuietTopic.contains(event) || event.id() % 100 == 0
                ? 101 * MS
                : 5 * MS);

    Scores scores = history.judge(folder);

    assertThat(scores.starved()).isEqualTo(1);
    assertThat(scores.worstTopics().getFirst().name())
        .isEqualTo(history.population.topics().get(8).name());
    assertThat(shortfalls(scores)).contains("starved is 1, not 0");
  }

  @Test
  void aCommitLastsUntilItOrALaterOneSucceeds() {
    history.readerOf(0).commits(5, 5.1, CallResult.UNKNOWN);
    history.readerOf(0).commits(6, 20, CallResult.OK);
    history.reader(0, 1, 2).commits(7, 7.5, CallResult.OK);
    assertThat(history.judge(folder).commitStallMaxMs()).isEqualTo(2500);

    history.reader(0, 1, 2).commits(8, 8.1, CallResult.REFUSED);
    assertThat(history.judge(folder).commitStallMaxMs()).isEqualTo(Double.POSITIVE_INFINITY);
  }

  @Test
  void aLateGeneratorIsReportedAndItsLagStaysInTheWait() {
    history.publishes.replaceAll(
        (event, sent) ->
            new TraceFixture.Publish(
                event.nanos() + 7 * MS, event.nanos() + 9 * MS, CallResult.OK));

    Scores scores = history.judge(folder);

    assertThat(scores.sendLagP99Ms()).isEqualTo(7);
    assertThat(scores.ackP99Ms()).isEqualTo(9);
  }

  @Test
  void aGroupGetsNothingOfATopicThatItDoesNotRead() {
    history
        .readerOf(11)
        .reads(scored.stream().filter(event -> event.topic() == 0).limit(1).toList(), 30);

    Scores scores = history.judge(folder);

    assertThat(TraceFixture.breaches(scores)).isEqualTo(Map.of(ViolationKind.INVENTED, 1L));
    assertThat(shortfalls(scores)).contains("violations is 1, not 0");
  }

  @Test
  void scoresComeBackFromJsonAsTheyWere() throws IOException {
    JsonMapper mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    Scores scores = history.judge(folder);

    String json = mapper.writeValueAsString(scores);

    assertThat(scores.worstTopics()).hasSize(10);
    assertThat(json)
        .contains("\"stall_max_ms\":\"Infinity\"", "\"steady_p99_ms\"", "\"catch_up_s\":null");
    assertThat(mapper.readValue(json, Scores.class)).isEqualTo(scores);
  }

  private List<String> shortfalls(Scores scores) {
    return scores.shortfalls(history.population.workload());
  }
}
