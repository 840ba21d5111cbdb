package dev.keel.broker.monitoring;

import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One measurement of a group.
 *
 * @param topics the worst first. There is at least one
 * @param changedMillis about when the states of its topics last changed, by the time of day
 */
record GroupSample(GroupName group, List<TopicSample> topics, long takenNanos, long changedMillis) {
  private static final int TIME_BITS = 48;
  private static final List<GroupState> LEAST_URGENT_FIRST =
      List.of(GroupState.values()).reversed();

  /**
   * The first sample of a group. One that {@code isNew} has only just got into its state. Any other
   * is taken to have been in it for as long as it lags.
   */
  static GroupSample first(
      GroupName group,
      GroupLagSampler.Reading reading,
      List<Result<Lag>> results,
      Loop loop,
      boolean isNew) {
    GroupSample sample =
        new GroupSample(group, List.of(), loop.nanoTime(), 0).next(reading, results, loop);
    return isNew
        ? sample
        : new GroupSample(
            group,
            sample.topics,
            sample.takenNanos,
            loop.wallMillis() - sample.worst().lag().millis());
  }

  /** {@code results} answer the reading's requests, in their order. */
  GroupSample next(GroupLagSampler.Reading reading, List<Result<Lag>> results, Loop loop) {
    Map<TopicName, TopicSample> before = new HashMap<>();
    topics.forEach(each -> before.put(each.topic(), each));
    List<TopicSample> now = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      now.add(
          before
              .computeIfAbsent(reading.requests().get(i).topic(), TopicSample::withoutLag)
              .next(results.get(i), reading, ageMillis(loop)));
    }
    now.sort(TopicSample.WORST_FIRST);
    long changed = statesOf(now).equals(statesOf(topics)) ? changedMillis : loop.wallMillis();
    return new GroupSample(group, List.copyOf(now), loop.nanoTime(), changed);
  }

  TopicSample worst() {
    return topics.getFirst();
  }

  Lag total() {
    return topics.stream().map(TopicSample::lag).reduce(Lag.NONE, Lag::plus);
  }

  long ageMillis(Loop loop) {
    return Duration.ofNanos(loop.nanoTime() - takenNanos).toMillis();
  }

  /** A group that is merely between two runs of its consumers needs no alert yet. */
  boolean needsAlert() {
    return switch (worst().state()) {
      case STALLED, STOPPED, BEHIND, UNKNOWN -> true;
      case NO_MEMBERS, UNREAD, OK -> worst().lag().millis() >= GroupState.OVERDUE_MILLIS;
    };
  }

  /**
   * Orders groups by state. Among those that stand still, the latest to have done so comes first:
   * by their lag, the abandoned ones would be first for ever.
   */
  long urgency() {
    Lag lag = worst().lag();
    long withinState =
        switch (worst().state()) {
          case BEHIND, OK -> lag.records() == 0 ? 0 : 2 + lag.millis();
          case STALLED, STOPPED, NO_MEMBERS, UNKNOWN, UNREAD ->
              needsAlert() ? changedMillis : lag.millis();
        };
    return ((long) LEAST_URGENT_FIRST.indexOf(worst().state()) << TIME_BITS)
        + Math.clamp(withinState, 0, (1L << TIME_BITS) - 1);
  }

  private static List<GroupState> statesOf(List<TopicSample> sorted) {
    return sorted.stream().map(TopicSample::state).distinct().toList();
  }
}
