package dev.keel.broker.topic;

import dev.keel.broker.topic.shape.ShapePolicy;
import dev.keel.broker.topic.shape.Trend;
import dev.keel.broker.topic.state.Plan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Load;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Splits and merges ranges with no operator, as the {@link ShapePolicy} advises. */
final class Reshaper {
  private final TopicContext context;
  private final Sealer sealer;

  /** Only for the few topics that are busy, shared or out of shape. */
  private final Map<TopicId, Trend> trends = new HashMap<>();

  private long round;

  Reshaper(TopicContext context, Sealer sealer) {
    this.context = context;
    this.sealer = sealer;
  }

  void noteLoad(Load load) {
    if (context.topics().find(load.topic()) instanceof Result.Ok<Topic>(var topic)) {
      topic
          .rangeOf(load.segment())
          .ifPresent(range -> trendOf(topic).noteLoad(range.keys(), load, round));
    }
  }

  void noteGroup(Topic topic, int members, boolean lagging) {
    if (members > 1) {
      trendOf(topic).noteGroup(members, lagging, round);
    }
  }

  void runRound() {
    round++;
    Set<TopicId> watched = new HashSet<>();
    for (Topic topic : context.topics().all()) {
      Trend trend = trends.get(topic.id());
      if (topic.ranges().size() != topic.settings().minRanges()
          || (trend != null && !trend.isStale(round))) {
        watched.add(topic.id());
        review(topic, trendOf(topic));
      }
    }
    trends.keySet().retainAll(watched);
  }

  private void review(Topic topic, Trend trend) {
    List<ShapePolicy.Observed> observed = trend.observe(topic.layout().ranges(), round);
    int brokers = context.view().get().map().roster().size();
    // The policy counts ranges, so it is not asked while their number is about to change.
    if (topic.ranges().stream()
        .allMatch(
            range -> range.sealing() == null || range.sealing().equals(Plan.roll(range.keys())))) {
      ShapePolicy.decide(observed, trend.demand(topic.settings().minRanges(), brokers, round))
          .forEach(plan -> sealer.replace(topic, plan, Callback.ignore()));
    }
  }

  private Trend trendOf(Topic topic) {
    return trends.computeIfAbsent(topic.id(), unused -> new Trend(round));
  }
}
