package dev.keel.lab.benchmark.analysis;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.benchmark.workload.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Scores} from the accumulator of a whole run. */
record ScoreCalculator(
    Population population,
    MeasurementWindows windows,
    SubscriptionIndex subscriptions,
    LatencyAccumulator accumulator) {
  private static final int WORST_TOPICS = 10;
  private static final long SECOND_NANOS = 1_000_000_000;

  Scores scores() {
    List<Scores.SteadyPhase> phases = phases();
    List<Scores.Second> timeline = timeline();
    List<Scores.SlowTopic> slowTopics = slowTopics();
    Double pairStall = worst(timeline.stream(), Scores.Second::maxMs);
    Double commitStall = commitStall();
    Double catchUpMs = accumulator.catchingUp.maxMs();
    return new Scores(
        accumulator.breaches.byKind(),
        accumulator.undelivered,
        worst(Stream.of(pairStall, commitStall), stall -> stall),
        pairStall,
        commitStall,
        worst(phases.stream(), Scores.SteadyPhase::p50Ms),
        worst(phases.stream(), Scores.SteadyPhase::p99Ms),
        worst(phases.stream(), Scores.SteadyPhase::p999Ms),
        phases,
        worst(timeline.stream(), Scores.Second::p99Ms),
        slowTopics.stream().mapToLong(Scores.SlowTopic::starved).sum(),
        slowTopics.stream().limit(WORST_TOPICS).toList(),
        accumulator.acknowledgments.percentileMs(99),
        accumulator.steadyCommits.percentileMs(99),
        settlings(timeline),
        handovers(churn -> true),
        handovers(churn -> !windows.overlapsFault(churn.window())),
        catchUpMs == null ? null : catchUpMs / 1000,
        accumulator.catchingUp.count(),
        catchUpMs == null ? null : promptP99WhileCatchingUp(catchUpMs),
        accumulator.redelivered,
        accumulator.lags.percentileMs(99),
        accumulator.scheduled,
        accumulator.acknowledged,
        accumulator.pairs,
        accumulator.delivered,
        timeline);
  }

  private List<Scores.SteadyPhase> phases() {
    List<Scores.SteadyPhase> phases = new ArrayList<>();
    for (int phase = 1; phase < accumulator.steadyPairsOfPhase.size(); phase++) {
      LatencyHistogram waits = accumulator.steadyPairsOfPhase.get(phase);
      phases.add(
          new Scores.SteadyPhase(
              phase,
              waits.count(),
              waits.percentileMs(50),
              waits.percentileMs(99),
              waits.percentileMs(99.9)));
    }
    return phases;
  }

  private List<Scores.Second> timeline() {
    List<Scores.Second> timeline = new ArrayList<>();
    for (int second = 0; second < windows.seconds(); second++) {
      LatencyHistogram waits = accumulator.promptPairsOfSecond.get(second);
      if (waits.count() > 0) {
        timeline.add(
            new Scores.Second(
                second,
                waits.count(),
                requireNonNull(waits.percentileMs(50)),
                requireNonNull(waits.percentileMs(99)),
                requireNonNull(waits.maxMs())));
      }
    }
    return timeline;
  }

  private @Nullable Double promptP99WhileCatchingUp(double catchUpMs) {
    LatencyHistogram waits = new LatencyHistogram();
    double endS = Math.min(windows.lateJoinNanos() / 1e9 + catchUpMs / 1000, windows.seconds());
    for (int second = MeasurementWindows.second(windows.lateJoinNanos()); second < endS; second++) {
      waits.merge(accumulator.promptPairsOfSecond.get(second));
    }
    return waits.percentileMs(99);
  }

  private @Nullable Double commitStall() {
    long longest = Arrays.stream(accumulator.longestPromptCommitOfSecond).max().orElse(0);
    return longest == 0 ? null : LatencyHistogram.millis(longest);
  }

  /** The topics with a starved subscription come first, and then by their share of slow pairs. */
  private List<Scores.SlowTopic> slowTopics() {
    return IntStream.range(0, population.topics().size())
        .mapToObj(this::slowTopic)
        .filter(topic -> topic.slowPairs() > 0)
        .sorted(
            Comparator.comparing((Scores.SlowTopic topic) -> topic.starved() == 0)
                .thenComparingDouble(topic -> -topic.slowPairs() / (double) topic.steadyPairs()))
        .toList();
  }

  private Scores.SlowTopic slowTopic(int topic) {
    int starved = 0;
    long allSteady = 0;
    long allSlow = 0;
    for (int each = subscriptions.first(topic); each < subscriptions.end(topic); each++) {
      long steady = accumulator.steadyPairsOfSubscription[each];
      long slow = accumulator.starvingPairsOfSubscription[each];
      starved += slow >= 3 && slow * 100 > steady * 5 ? 1 : 0;
      allSteady += steady;
      allSlow += slow;
    }
    return new Scores.SlowTopic(
        topic, population.topics().get(topic).name(), starved, allSteady, allSlow);
  }

  private List<Scores.Settling> settlings(List<Scores.Second> timeline) {
    NavigableSet<Long> badSecondEnds = new TreeSet<>();
    for (Scores.Second second : timeline) {
      if (second.maxMs() > 1000 || second.p99Ms() > 100) {
        badSecondEnds.add((second.second() + 1) * SECOND_NANOS);
      }
    }
    for (int second = 0; second < windows.seconds(); second++) {
      if (accumulator.longestPromptCommitOfSecond[second] > SECOND_NANOS) {
        badSecondEnds.add((second + 1) * SECOND_NANOS);
      }
    }
    return new FaultEdges(population.workload().faults()).settlings(badSecondEnds);
  }

  private Scores.Handovers handovers(Predicate<Population.Replacement> counts) {
    Map<Population.Exit, Double> longest = new EnumMap<>(Population.Exit.class);
    accumulator.longestHandover.forEach(
        (churn, wait) -> {
          if (counts.test(churn)) {
            longest.merge(churn.exit(), LatencyHistogram.millis(wait), Math::max);
          }
        });
    return new Scores.Handovers(
        longest.get(Population.Exit.LEAVE),
        longest.get(Population.Exit.CRASH),
        longest.get(Population.Exit.FREEZE));
  }

  private static <T extends @Nullable Object> @Nullable Double worst(
      Stream<T> items, Function<T, @Nullable Double> figure) {
    return items.map(figure).filter(Objects::nonNull).max(Double::compare).orElse(null);
  }
}
