package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Population;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/**
 * Adds each latency to the histograms of the figures that include it. Each thread keeps one, and
 * they are merged.
 */
final class LatencyAccumulator {
  /** A steady pair that waits longer counts towards starving its subscription. */
  private static final long STARVING_NANOS = 100_000_000;

  final ViolationCounts breaches = new ViolationCounts();
  final LatencyHistogram acknowledgments = new LatencyHistogram();
  final LatencyHistogram lags = new LatencyHistogram();
  final LatencyHistogram steadyCommits = new LatencyHistogram();

  /** From the late groups' joining, for each event intended before it. */
  final LatencyHistogram catchingUp = new LatencyHistogram();

  final List<LatencyHistogram> steadyPairsOfPhase;
  final List<LatencyHistogram> promptPairsOfSecond;
  final long[] longestPromptCommitOfSecond;
  final Map<Population.Replacement, Long> longestHandover = new HashMap<>();
  final long[] steadyPairsOfSubscription;
  final long[] starvingPairsOfSubscription;
  long scheduled;
  long acknowledged;
  long pairs;
  long delivered;
  long undelivered;
  long redelivered;

  private final Population population;
  private final MeasurementWindows windows;
  private final SubscriptionIndex subscriptions;

  LatencyAccumulator(
      Population population, MeasurementWindows windows, SubscriptionIndex subscriptions) {
    this.population = population;
    this.windows = windows;
    this.subscriptions = subscriptions;
    steadyPairsOfPhase =
        Stream.generate(LatencyHistogram::new)
            .limit(population.workload().phases().size())
            .toList();
    promptPairsOfSecond = Stream.generate(LatencyHistogram::new).limit(windows.seconds()).toList();
    longestPromptCommitOfSecond = new long[windows.seconds()];
    steadyPairsOfSubscription = new long[subscriptions.count()];
    starvingPairsOfSubscription = new long[subscriptions.count()];
  }

  void lag(ScheduledEvent event, long lagNanos) {
    if (windows.isScored(event.intendedNanos)) {
      lags.add(Math.max(0, lagNanos));
    }
  }

  void event(ScheduledEvent event) {
    if (windows.isScored(event.intendedNanos)) {
      long wait = wait(event.intendedNanos, event.acknowledgedNanos());
      scheduled++;
      acknowledged += wait == LatencyHistogram.NEVER ? 0 : 1;
      if (!windows.isInFault(event.intendedNanos)) {
        acknowledgments.add(wait);
      }
    }
  }

  void commit(int group, long dueNanos, long madeGoodNanos) {
    if (windows.isScored(dueNanos) && windows.isPrompt(group, dueNanos)) {
      long time = wait(dueNanos, madeGoodNanos);
      int second = MeasurementWindows.second(dueNanos);
      longestPromptCommitOfSecond[second] = Math.max(longestPromptCommitOfSecond[second], time);
      if (!windows.isInFault(dueNanos)) {
        steadyCommits.add(time);
      }
    }
  }

  /** Counts a pair for every event that was scheduled for the key, whatever became of it. */
  void reading(KeyEvents key, int subscription, List<EventDelivery> eventDeliveries) {
    long[] heldNanos = new long[key.sent().size()];
    Arrays.fill(heldNanos, LatencyHistogram.NEVER);
    for (EventDelivery eventDelivery : eventDeliveries) {
      ScheduledEvent event = eventDelivery.fate();
      if (heldNanos[event.index()] != LatencyHistogram.NEVER
          && windows.isScored(event.intendedNanos)) {
        redelivered++;
      }
      heldNanos[event.index()] = Math.min(heldNanos[event.index()], eventDelivery.heldNanos());
    }
    int group = subscriptions.group(subscription);
    boolean isLate = population.groups().get(group).pace() == Population.Pace.LATE;
    for (ScheduledEvent event : key.sent()) {
      long wait = wait(event.intendedNanos, heldNanos[event.index()]);
      if (isLate && event.intendedNanos < windows.lateJoinNanos()) {
        catchingUp.add(wait(windows.lateJoinNanos(), heldNanos[event.index()]));
      }
      undelivered += wait == LatencyHistogram.NEVER ? 1 : 0;
      if (windows.isScored(event.intendedNanos)) {
        pair(subscription, group, event.intendedNanos, wait);
      }
    }
  }

  void merge(LatencyAccumulator other) {
    breaches.merge(other.breaches);
    acknowledgments.merge(other.acknowledgments);
    lags.merge(other.lags);
    steadyCommits.merge(other.steadyCommits);
    catchingUp.merge(other.catchingUp);
    merge(steadyPairsOfPhase, other.steadyPairsOfPhase);
    merge(promptPairsOfSecond, other.promptPairsOfSecond);
    merge(longestPromptCommitOfSecond, other.longestPromptCommitOfSecond, Math::max);
    other.longestHandover.forEach((churn, wait) -> longestHandover.merge(churn, wait, Math::max));
    merge(steadyPairsOfSubscription, other.steadyPairsOfSubscription, Long::sum);
    merge(starvingPairsOfSubscription, other.starvingPairsOfSubscription, Long::sum);
    scheduled += other.scheduled;
    acknowledged += other.acknowledged;
    pairs += other.pairs;
    delivered += other.delivered;
    undelivered += other.undelivered;
    redelivered += other.redelivered;
  }

  private void pair(int subscription, int group, long intendedNanos, long wait) {
    pairs++;
    delivered += wait == LatencyHistogram.NEVER ? 0 : 1;
    Population.Replacement churn = windows.churn(group, intendedNanos);
    if (churn != null) {
      longestHandover.merge(churn, wait, Math::max);
    } else if (windows.isPrompt(group, intendedNanos)) {
      promptPairsOfSecond.get(MeasurementWindows.second(intendedNanos)).add(wait);
      if (!windows.isInFault(intendedNanos)) {
        steadyPairsOfPhase.get(windows.phase(intendedNanos)).add(wait);
        steadyPairsOfSubscription[subscription]++;
        starvingPairsOfSubscription[subscription] += wait > STARVING_NANOS ? 1 : 0;
      }
    }
  }

  private long wait(long fromNanos, long toNanos) {
    return LatencyHistogram.between(fromNanos, windows.inTimeOrNever(toNanos));
  }

  private static void merge(List<LatencyHistogram> into, List<LatencyHistogram> from) {
    for (int i = 0; i < into.size(); i++) {
      into.get(i).merge(from.get(i));
    }
  }

  private static void merge(long[] into, long[] from, LongBinaryOperator how) {
    Arrays.setAll(into, i -> how.applyAsLong(into[i], from[i]));
  }
}
