package dev.keel.lab.bench.judge;

import dev.keel.lab.workload.Cast;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/** Places every wait where the figures need it. Each thread keeps one, and they are merged. */
final class Tally {
  /** A steady pair that waits longer counts towards starving its subscription. */
  private static final long STARVING_NANOS = 100_000_000;

  final Breaches breaches = new Breaches();
  final Waits acknowledgments = new Waits();
  final Waits lags = new Waits();
  final Waits steadyCommits = new Waits();

  /** From the late groups' joining, for each event intended before it. */
  final Waits catchingUp = new Waits();

  final List<Waits> steadyPairsOfPhase;
  final List<Waits> promptPairsOfSecond;
  final long[] longestPromptCommitOfSecond;
  final Map<Cast.Replacement, Long> longestHandover = new HashMap<>();
  final long[] steadyPairsOfSubscription;
  final long[] starvingPairsOfSubscription;
  long scheduled;
  long acknowledged;
  long pairs;
  long delivered;
  long undelivered;
  long redelivered;

  private final Cast cast;
  private final Windows windows;
  private final Subscriptions subscriptions;

  Tally(Cast cast, Windows windows, Subscriptions subscriptions) {
    this.cast = cast;
    this.windows = windows;
    this.subscriptions = subscriptions;
    steadyPairsOfPhase =
        Stream.generate(Waits::new).limit(cast.workload().phases().size()).toList();
    promptPairsOfSecond = Stream.generate(Waits::new).limit(windows.seconds()).toList();
    longestPromptCommitOfSecond = new long[windows.seconds()];
    steadyPairsOfSubscription = new long[subscriptions.count()];
    starvingPairsOfSubscription = new long[subscriptions.count()];
  }

  void lag(Event event, long lagNanos) {
    if (windows.isScored(event.intendedNanos)) {
      lags.add(Math.max(0, lagNanos));
    }
  }

  void event(Event event) {
    if (windows.isScored(event.intendedNanos)) {
      long wait = wait(event.intendedNanos, event.acknowledgedNanos());
      scheduled++;
      acknowledged += wait == Waits.NEVER ? 0 : 1;
      if (!windows.isInFault(event.intendedNanos)) {
        acknowledgments.add(wait);
      }
    }
  }

  void commit(int group, long dueNanos, long madeGoodNanos) {
    if (windows.isScored(dueNanos) && windows.isPrompt(group, dueNanos)) {
      long time = wait(dueNanos, madeGoodNanos);
      int second = Windows.second(dueNanos);
      longestPromptCommitOfSecond[second] = Math.max(longestPromptCommitOfSecond[second], time);
      if (!windows.isInFault(dueNanos)) {
        steadyCommits.add(time);
      }
    }
  }

  /** Counts a pair for every event that was scheduled for the key, whatever became of it. */
  void reading(Key key, int subscription, List<Handout> handouts) {
    long[] heldNanos = new long[key.sent().size()];
    Arrays.fill(heldNanos, Waits.NEVER);
    for (Handout handout : handouts) {
      Event event = handout.fate();
      if (heldNanos[event.index()] != Waits.NEVER && windows.isScored(event.intendedNanos)) {
        redelivered++;
      }
      heldNanos[event.index()] = Math.min(heldNanos[event.index()], handout.heldNanos());
    }
    int group = subscriptions.group(subscription);
    boolean isLate = cast.groups().get(group).pace() == Cast.Pace.LATE;
    for (Event event : key.sent()) {
      long wait = wait(event.intendedNanos, heldNanos[event.index()]);
      if (isLate && event.intendedNanos < windows.lateJoinNanos()) {
        catchingUp.add(wait(windows.lateJoinNanos(), heldNanos[event.index()]));
      }
      undelivered += wait == Waits.NEVER ? 1 : 0;
      if (windows.isScored(event.intendedNanos)) {
        pair(subscription, group, event.intendedNanos, wait);
      }
    }
  }

  void merge(Tally other) {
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
    delivered += wait == Waits.NEVER ? 0 : 1;
    Cast.Replacement churn = windows.churn(group, intendedNanos);
    if (churn != null) {
      longestHandover.merge(churn, wait, Math::max);
    } else if (windows.isPrompt(group, intendedNanos)) {
      promptPairsOfSecond.get(Windows.second(intendedNanos)).add(wait);
      if (!windows.isInFault(intendedNanos)) {
        steadyPairsOfPhase.get(windows.phase(intendedNanos)).add(wait);
        steadyPairsOfSubscription[subscription]++;
        starvingPairsOfSubscription[subscription] += wait > STARVING_NANOS ? 1 : 0;
      }
    }
  }

  private long wait(long fromNanos, long toNanos) {
    return Waits.between(fromNanos, windows.inTimeOrNever(toNanos));
  }

  private static void merge(List<Waits> into, List<Waits> from) {
    for (int i = 0; i < into.size(); i++) {
      into.get(i).merge(from.get(i));
    }
  }

  private static void merge(long[] into, long[] from, LongBinaryOperator how) {
    Arrays.setAll(into, i -> how.applyAsLong(into[i], from[i]));
  }
}
