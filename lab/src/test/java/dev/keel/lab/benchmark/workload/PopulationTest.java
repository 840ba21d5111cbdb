package dev.keel.lab.benchmark.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PopulationTest {
  private static final Workload WORKLOAD =
      WorkloadFile.parse(
          """
      {"topics": 4, "feeds": 29, "groups": 100, "per_client": 7, "topic_skew": 1, "fanout_skew": 2,
       "members": [[1, 80], [2, 15], [4, 5]], "topics_per_group": [[1, 9], [3, 1]],
       "slow_share": 0.07, "late_share": 0.021, "churn_per_s": 10,
       "phases": [{"seconds": 10, "rate": 250}, {"seconds": 20, "rate": 9, "splits_per_hour": 720},
                  {"seconds": 20, "rate": 9}]}
      """);

  private final Population population = Population.of(WORKLOAD);

  @Test
  void theSeedFixesEveryChoice() {
    assertThat(Population.of(WORKLOAD)).isEqualTo(population);
    assertThat(Population.of(WORKLOAD.varied(2, 1, 1)).groups()).isNotEqualTo(population.groups());
    assertThat(Population.of(WORKLOAD.varied(1, 3, 1)).groups()).isEqualTo(population.groups());
  }

  @Test
  void apportioningGoesByLargestRemainderWithTiesToTheLowerRank() {
    assertThat(new Weights(new double[] {14, 47, 39}).apportion(10)).containsExactly(1, 5, 4);
    assertThat(Weights.zipf(4, 0).apportion(6)).containsExactly(2, 2, 1, 1);
    assertThat(new Weights(new double[] {45, 55}).apportion(50)).containsExactly(23, 27);
  }

  @Test
  void everyTopicHasAWriterAndTheRestFollowTraffic() {
    assertThat(population.topics())
        .extracting(topic -> topic.slots().size())
        .containsExactly(13, 7, 5, 4);
    assertThat(population.topics().stream().flatMap(topic -> topic.slots().stream()))
        .doesNotHaveDuplicates();
    assertThat(population.topics())
        .extracting(topic -> Math.round(topic.warmUpRate()))
        .containsExactly(120L, 60L, 40L, 30L);
  }

  @Test
  void groupsFollowTheirMixesAndShares() {
    assertThat(groupsBy(group -> group.topics().getFirst()))
        .isEqualTo(Map.of(0, 68L, 1, 18L, 2, 9L, 3, 5L));
    assertThat(groupsBy(Population.Group::size)).isEqualTo(Map.of(1, 80L, 2, 15L, 4, 5L));
    assertThat(groupsBy(group -> Set.copyOf(group.topics()).size()))
        .isEqualTo(Map.of(1, 90L, 3, 10L));
    assertThat(groupsBy(Population.Group::pace))
        .isEqualTo(
            Map.of(
                Population.Pace.SLOW, 7L, Population.Pace.LATE, 3L, Population.Pace.PROMPT, 90L));
  }

  @Test
  void noClientHoldsMoreThanItMay() {
    Stream<Integer> clientsOfFirstMembers =
        population.members().stream().limit(130).map(Population.Member::client);

    assertThat(count(population.clientOfFeed().stream()).values())
        .containsExactlyInAnyOrder(7L, 7L, 7L, 7L, 1L);
    assertThat(count(clientsOfFirstMembers).values()).hasSize(19).containsOnly(7L, 4L);
  }

  @Test
  void lateGroupsJoinWithTheLastPhase() {
    assertThat(population.members())
        .filteredOn(
            member -> population.groups().get(member.group()).pace() == Population.Pace.LATE)
        .extracting(Population.Member::joinNanos)
        .containsOnly(TimeSpan.nanos(30));
  }

  @Test
  void churnTakesRestedPromptGroupsAndTheThreeExitsInTurn() {
    Map<Integer, Long> lastNanos = new HashMap<>();

    assertThat(population.churn())
        .hasSizeBetween(200, 399)
        .extracting(Population.Replacement::oldMember)
        .doesNotHaveDuplicates();
    assertThat(population.churn())
        .extracting(Population.Replacement::exit)
        .startsWith(
            Population.Exit.LEAVE,
            Population.Exit.CRASH,
            Population.Exit.FREEZE,
            Population.Exit.LEAVE);
    for (Population.Replacement churn : population.churn()) {
      assertThat(WORKLOAD.scored().contains(churn.atNanos())).isTrue();
      assertThat(population.groups().get(churn.group()).pace()).isEqualTo(Population.Pace.PROMPT);
      assertThat(population.members().get(churn.oldMember()).group()).isEqualTo(churn.group());
      assertThat(population.members().get(churn.newMember()).joinNanos())
          .isEqualTo(churn.atNanos());
      Long last = lastNanos.put(churn.group(), churn.atNanos());
      assertThat(last == null || churn.atNanos() - last > TimeSpan.nanos(16)).isTrue();
    }
  }

  @Test
  void splitsAreEvenlySpacedFromHalfAnIntervalIn() {
    assertThat(population.splits())
        .extracting(split -> split.atNanos() / 1e9)
        .containsExactly(12.5, 17.5, 22.5, 27.5);
  }

  private <T> Map<T, Long> groupsBy(Function<Population.Group, T> trait) {
    return count(population.groups().stream().map(trait));
  }

  private static <T> Map<T, Long> count(Stream<T> items) {
    return items.collect(groupingBy(item -> item, counting()));
  }
}
