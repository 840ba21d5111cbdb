package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.ProducerTable;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.Tally;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.topic.TopicSettings;
import dev.keel.protocol.wire.DataRequest.Discard;
import dev.keel.protocol.wire.DataRequest.Settle;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the topics of one vnode. */
public final class Topics {
  private static final Result<Done> APPLIED = Result.ok(Done.DONE);
  private static final Result<Done> OVERTAKEN =
      Result.refused(ErrorCode.MOVED, "The topic has changed meanwhile.");

  private final Map<TopicName, Topic> byName = new LinkedHashMap<>();
  private final Chores chores = new Chores();

  /** Shared by the topics, so that one made again has a higher version than its namesake had. */
  private long layoutVersion;

  public Collection<Topic> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  public Chores chores() {
    return chores;
  }

  public Result<Topic> find(TopicName name) {
    Topic topic = byName.get(name);
    return topic != null ? Result.ok(topic) : Result.failed(noSuchTopic(name));
  }

  /** Finds a topic only if it is the one with this identity, and not a later one of its name. */
  public Result<Topic> find(TopicName name, TopicId id) {
    return find(name)
        .then(topic -> topic.id().equals(id) ? Result.ok(topic) : Result.failed(noSuchTopic(name)));
  }

  /** Whether this is still the active segment of its range, in a topic that still exists. */
  public boolean isActive(Topic topic, Range range) {
    return topic.equals(byName.get(topic.name()))
        && topic.rangeAt(range.keys().from()).id().equals(range.id());
  }

  public Result<Done> apply(TopicCommand command) {
    return switch (command) {
      case TopicCommand.Create create -> create(create);
      case TopicCommand.Alter alter ->
          find(alter.topic(), alter.id())
              .map(
                  topic -> {
                    topic.alter(alter.settings());
                    return Done.DONE;
                  });
      case TopicCommand.BeginSeal begin ->
          find(begin.topic()).then(topic -> beginSeal(topic, begin));
      case TopicCommand.FinishSeal finish ->
          find(finish.topic()).then(topic -> finishSeal(topic, finish));
      case TopicCommand.Expire expire -> find(expire.topic()).then(topic -> expire(topic, expire));
      case TopicCommand.FinishChore finish -> {
        chores.finish(finish.replica(), finish.chore());
        yield APPLIED;
      }
    };
  }

  private Result<Done> create(TopicCommand.Create create) {
    Topic existing = byName.get(create.topic());
    if (existing != null) {
      return existing.settings().equals(create.settings())
          ? APPLIED
          : Result.refused(
              ErrorCode.CONFLICT,
              "Topic '" + create.topic() + "' exists with other settings: alter it instead.");
    }
    Topic topic =
        new Topic(
            new SavedTopics.Head(
                create.topic(), create.id(), create.settings(), ++layoutVersion, 1, Steps.ZERO, 0));
    topic.open(
        new Plan(KeyRange.ALL, KeyRange.cut(create.placements().size())),
        create.placements(),
        0,
        ProducerTable.EMPTY,
        0);
    byName.put(create.topic(), topic);
    return APPLIED;
  }

  private Result<Done> beginSeal(Topic topic, TopicCommand.BeginSeal begin) {
    Plan plan = begin.plan();
    List<Range> ending = topic.rangesOver(plan.keys().from(), plan.keys().to());
    if (!areExactly(ending, begin.segments(), null)
        || !plan.keys().contains(ending.getFirst().keys())) {
      return OVERTAKEN;
    }
    int change = plan.successors().size() - ending.size();
    if (change > 0 && rangesOnceSealed(topic) + change > TopicSettings.MAX_RANGES) {
      return Result.refused(
          ErrorCode.CONFLICT, "A topic may have at most " + TopicSettings.MAX_RANGES + " ranges.");
    }
    if (change < 0
        && !plan.equals(Plan.DELETE)
        && rangesOnceSealed(topic) + change < topic.settings().minRanges()) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "That would leave fewer ranges than the topic's minRanges: lower that first.");
    }
    ending.forEach(
        range ->
            topic.put(
                new Range(range.segment(), range.producers(), range.notBeforeMillis(), plan)));
    return APPLIED;
  }

  private Result<Done> finishSeal(Topic topic, TopicCommand.FinishSeal finish) {
    Plan plan = finish.plan();
    List<Range> ending = topic.rangesOver(plan.keys().from(), plan.keys().to());
    if (!areExactly(ending, finish.segments(), plan)) {
      return OVERTAKEN;
    }
    if (plan.equals(Plan.DELETE)) {
      byName.remove(topic.name());
      chores.discardTopic(topic.id(), topic.segments());
      return APPLIED;
    }
    // Successors start at the highest of the ends, so that each key's positions keep rising.
    long start = 0;
    long notBeforeMillis = 0;
    ProducerTable producers = ProducerTable.EMPTY;
    for (int i = 0; i < ending.size(); i++) {
      Range range = ending.get(i);
      Tally tally = finish.ends().get(i);
      keep(topic, range.segment(), tally);
      start = Math.max(start, Math.max(range.segment().start(), tally.end()));
      notBeforeMillis =
          Math.max(notBeforeMillis, Math.max(range.notBeforeMillis(), tally.lastTimestampMillis()));
      long tookMillis = tally.lastTimestampMillis() - range.notBeforeMillis();
      producers = producers.plus(range.producers().after(range.keys(), tally, tookMillis));
    }
    topic.open(plan, finish.placements(), start, producers, notBeforeMillis);
    if (plan.successors().size() != ending.size()) {
      topic.noteReshaped(++layoutVersion, plan.successors().size() > ending.size());
    }
    return APPLIED;
  }

  /** A segment that ended empty leaves no trace, once its replicas have been told. */
  private void keep(Topic topic, Segment segment, Tally tally) {
    if (tally.end() > segment.start()) {
      topic
          .history()
          .add(new SealedSegment(segment, tally.end(), tally.bytes(), tally.lastTimestampMillis()));
      chores.addForReplicas(segment, new Settle(segment, tally.end()));
    } else {
      chores.addForReplicas(segment, new Discard(segment.id(), 0));
    }
  }

  private Result<Done> expire(Topic topic, TopicCommand.Expire expire) {
    if (!topic.settings().equals(expire.settings())) {
      return OVERTAKEN;
    }
    List<SealedSegment> gone =
        expire.segments().stream().map(topic::expire).filter(Objects::nonNull).toList();
    long lowestKept =
        topic.segments().mapToLong(segment -> segment.id().number()).min().orElseThrow();
    gone.forEach(old -> chores.addForReplicas(old.segment(), new Discard(old.id(), lowestKept)));
    return APPLIED;
  }

  private static boolean areExactly(
      List<Range> ranges, List<SegmentId> segments, @Nullable Plan sealing) {
    return ranges.stream().map(Range::id).toList().equals(segments)
        && ranges.stream().allMatch(range -> Objects.equals(range.sealing(), sealing));
  }

  private static long rangesOnceSealed(Topic topic) {
    return topic.ranges().stream()
        .flatMap(
            range ->
                range.sealing() == null
                    ? Stream.of(range.keys())
                    : range.sealing().successors().stream())
        .distinct()
        .count();
  }

  private static Failure noSuchTopic(TopicName name) {
    return Failure.refused(
        ErrorCode.NO_SUCH_TOPIC, "There is no topic '" + name + "': create it first.");
  }

  public void save(Consumer<SavedTopics> out) {
    out.accept(new SavedTopics.Clock(layoutVersion));
    byName.values().forEach(topic -> topic.save(out));
    chores.save(out);
  }

  /** Takes, in their order, the items that {@link #save} gave. */
  public void restore(SavedTopics item) {
    switch (item) {
      case SavedTopics.Clock clock -> layoutVersion = clock.layoutVersion();
      case SavedTopics.Head head -> byName.put(head.name(), new Topic(head));
      case SavedTopics.Active active ->
          requireNonNull(byName.get(active.topic())).put(active.range());
      case SavedTopics.Sealed sealed ->
          requireNonNull(byName.get(sealed.topic())).history().add(sealed.segment());
      case SavedTopics.Owed owed -> chores.add(owed.replica(), owed.chore());
    }
  }
}
