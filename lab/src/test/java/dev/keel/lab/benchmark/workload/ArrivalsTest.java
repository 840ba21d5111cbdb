package dev.keel.lab.benchmark.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  private static final Workload WORKLOAD =
      WorkloadFile.parse(
          """
      {"topics": 4, "feeds": 12, "topic_skew": 1, "keys_per_topic": 100, "key_skew": 2,
       "hot_move_s": 10, "record_bytes": [[32, 3], [999, 1]], "burst": [[1, 9], [5, 1]],
       "phases": [{"seconds": 10, "rate": 10000}, {"seconds": 5, "rate": 0},
                  {"seconds": 5, "rate": 30000, "hot_share": 0.9}]}
      """);

  private record Event(long id, long nanos, int topic, int feed, int key, int bytes) {}

  private final List<Event> events = walk(WORKLOAD);

  @Test
  void theSeedFixesEveryEvent() {
    assertThat(walk(WORKLOAD)).isEqualTo(events);
    assertThat(walk(WORKLOAD.varied(2, 1, 1)).getFirst()).isNotEqualTo(events.getFirst());
    assertThat(events).extracting(Event::nanos).isSorted();
    assertThat(events.getLast().id()).isEqualTo(events.size() - 1);
  }

  @Test
  void eachPhaseHasItsRate() {
    assertThat(inPhase(0).size()).isCloseTo(100_000, withinPercentage(2));
    assertThat(inPhase(1)).isEmpty();
    assertThat(inPhase(2).size()).isCloseTo(150_000, withinPercentage(2));
    assertThat(walk(WORKLOAD.varied(1, 0.5, 1)).size()).isCloseTo(125_000, withinPercentage(2));
  }

  @Test
  void gapsBetweenArrivalsAreThoseOfAPoissonProcess() {
    List<Long> times = inPhase(0).stream().map(Event::nanos).distinct().toList();
    List<Long> gaps =
        IntStream.range(1, times.size()).mapToObj(i -> times.get(i) - times.get(i - 1)).toList();

    assertThat(shares(gaps, gap -> gap > 140_000).get(true)).isCloseTo(Math.exp(-1), within(0.01));
  }

  @Test
  void topicsKeysAndSizesFollowTheirWeights() {
    assertThat(shares(inPhase(0), Event::topic).get(0)).isCloseTo(0.48, within(0.01));
    assertThat(shares(inPhase(0), Event::topic).get(3)).isCloseTo(0.12, within(0.01));
    assertThat(shares(inPhase(0), Event::key).get(0)).isCloseTo(0.612, within(0.01));
    assertThat(shares(inPhase(0), Event::key).get(1)).isCloseTo(0.153, within(0.01));
    assertThat(shares(events, Event::bytes).get(999)).isCloseTo(0.25, within(0.01));
  }

  @Test
  void theHotSetTakesItsShareAndKeyRanksRotate() {
    Map<Integer, Double> keys = shares(inPhase(2), Event::key);

    assertThat(Collections.max(shares(inPhase(2), Event::topic).values())).isBetween(0.9, 0.96);
    assertThat(Collections.max(keys.values())).isCloseTo(0.612, within(0.01));
    assertThat(keys.get(0)).isLessThan(0.2);
  }

  @Test
  void aBurstComesFromOneOfItsTopicsFeedsAtOneInstant() {
    Map<List<Number>, Long> bursts =
        events.stream()
            .collect(
                groupingBy(
                    event -> List.of(event.nanos(), event.topic(), event.feed()), counting()));
    Population population = Population.of(WORKLOAD);

    assertThat(shares(List.copyOf(bursts.values()), size -> size).get(5L))
        .isCloseTo(0.1, within(0.005));
    assertThat(events)
        .allMatch(event -> population.topics().get(event.topic()).slots().contains(event.feed()));
  }

  private List<Event> inPhase(int phase) {
    TimeSpan span = WORKLOAD.spanOfPhase(phase);
    return events.stream().filter(event -> span.contains(event.nanos())).toList();
  }

  private static <T, K> Map<K, Double> shares(List<T> items, Function<T, K> trait) {
    return items.stream()
        .collect(groupingBy(trait, Collectors.summingDouble(item -> 1.0 / items.size())));
  }

  private static List<Event> walk(Workload workload) {
    List<Event> events = new ArrayList<>();
    for (Arrivals next = new Arrivals(Population.of(workload)); next.next(); ) {
      events.add(
          new Event(
              next.id(),
              next.intendedNanos(),
              next.topic(),
              next.feed(),
              next.key(),
              next.bytes()));
    }
    return events;
  }
}
