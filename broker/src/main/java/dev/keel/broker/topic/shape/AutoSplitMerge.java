package dev.keel.broker.topic.shape;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.seal.SegmentSealer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLoad;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Splits and merges ranges with no operator, as the {@link SplitMergePolicy} advises. */
public final class AutoSplitMerge {
  private final TopicContext context;
  private final SegmentSealer sealer;

  /**
   * Only for the few topics that are busy, have a group of several members, or are not at their
   * minimum of ranges.
   */
  private final Map<TopicId, LoadHistory> loadHistories = new HashMap<>();

  private long round;

  public AutoSplitMerge(TopicContext context, SegmentSealer sealer) {
    this.context = context;
    this.sealer = sealer;
  }

  public void noteLoad(SegmentLoad load) {
    if (context.topics().find(load.topic()) instanceof Result.Ok<Topic>(var topic)) {
      topic
          .rangeOf(load.segment())
          .ifPresent(range -> loadHistoryOf(topic).noteLoad(range.keys(), load, round));
    }
  }

  public void noteGroup(Topic topic, int members, boolean lagging) {
    if (members > 1) {
      loadHistoryOf(topic).noteGroup(members, lagging, round);
    }
  }

  /** Leaves out the quiet ranges, whose writers report nothing. */
  public long recordsPerSecond(Topic topic) {
    LoadHistory loadHistory = loadHistories.get(topic.id());
    return loadHistory == null
        ? 0
        : loadHistory.recordsPerSecond(topic.ranges().stream().map(ActiveRange::keys), round);
  }

  public void runRound() {
    round++;
    Set<TopicId> watched = new HashSet<>();
    for (Topic topic : context.topics().all()) {
      LoadHistory loadHistory = loadHistories.get(topic.id());
      if (topic.ranges().size() != topic.settings().minRanges()
          || (loadHistory != null && !loadHistory.isStale(round))) {
        watched.add(topic.id());
        review(topic, loadHistoryOf(topic));
      }
    }
    loadHistories.keySet().retainAll(watched);
  }

  private void review(Topic topic, LoadHistory loadHistory) {
    List<SplitMergePolicy.RangeStats> rangeStats =
        loadHistory.observe(topic.layout().ranges(), round);
    int brokers = context.view().get().map().roster().size();
    // The policy counts ranges, so it is not asked while their number is about to change.
    if (topic.ranges().stream()
        .allMatch(
            range ->
                range.sealing() == null || range.sealing().equals(SealPlan.roll(range.keys())))) {
      SplitMergePolicy.decide(
              rangeStats,
              loadHistory.demand(topic.settings().minRanges(), brokers, round),
              topic::canSplit)
          .forEach(
              plan ->
                  sealer.replace(
                      topic,
                      plan,
                      plan.successors().size() > 1 ? SealReason.SPLIT : SealReason.MERGE,
                      Callback.ignore()));
    }
  }

  private LoadHistory loadHistoryOf(Topic topic) {
    return loadHistories.computeIfAbsent(topic.id(), unused -> new LoadHistory(round));
  }
}
