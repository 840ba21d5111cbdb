package dev.keel.broker.monitoring;

import dev.keel.protocol.result.Result;
import dev.keel.protocol.search.GroupState;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.TopicName;
import java.util.Comparator;

/**
 * A group's lag in one topic.
 *
 * @param unmovedMillis for how long the same record has been seen as the oldest uncommitted one
 */
record TopicSample(TopicName topic, Lag lag, GroupState state, long unmovedMillis) {
  static final Comparator<TopicSample> WORST_FIRST =
      Comparator.comparing(TopicSample::state).thenComparingLong(each -> -each.lag().millis());

  /** A restore has taken back the records that the cursor is in, so nothing can be counted. */
  private static final Lag AT_A_REFUSED_CURSOR = Lag.NONE.stoppedAt(0, 0);

  static TopicSample withoutLag(TopicName topic) {
    return new TopicSample(topic, Lag.NONE, GroupState.OK, 0);
  }

  /** A topic that is gone has no lag. One that cannot answer now keeps its last figure. */
  TopicSample next(Result<Lag> result, GroupLagSampler.Reading reading, long elapsedMillis) {
    return switch (result) {
      case Result.Ok<Lag>(var measured) -> next(measured, reading, elapsedMillis);
      case Result.Failed<Lag>(var failure) ->
          switch (failure.code()) {
            case NO_SUCH_TOPIC -> withoutLag(topic);
            case INVALID_CURSOR -> next(AT_A_REFUSED_CURSOR, reading, elapsedMillis);
            default ->
                new TopicSample(
                    topic,
                    lag.asEstimate(),
                    state == GroupState.OK ? GroupState.UNKNOWN : state,
                    unmovedMillis + elapsedMillis);
          };
    };
  }

  private TopicSample next(Lag measured, GroupLagSampler.Reading reading, long elapsedMillis) {
    boolean sameOldest =
        lag.records() > 0
            && measured.records() > 0
            && lag.oldestPosition() == measured.oldestPosition();
    long unmoved = sameOldest ? unmovedMillis + elapsedMillis : 0;
    GroupState seen =
        GroupState.of(measured, reading.membersByTopic().getOrDefault(topic, 0), reading.members());
    boolean stalled = seen == GroupState.BEHIND && unmoved >= GroupState.OVERDUE_MILLIS;
    return new TopicSample(topic, measured, stalled ? GroupState.STALLED : seen, unmoved);
  }
}
