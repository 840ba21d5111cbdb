package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Queues expired segments for deletion. It finds each topic's new floor and proposes the expiry,
 * one topic at a time, since a {@link FloorSearch} may read the segments.
 */
final class ExpiryQueue {
  /** How long unreadable segments hold up a topic's retention, before the floor is assumed. */
  private static final long SEARCH_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private record Expiry(
      Topic topic,
      TopicSettings settings,
      List<SealedSegment> segments,
      Supplier<List<SealedSegment>> rest) {}

  private final TopicContext context;
  private final Deferred starting;
  private final SequencedMap<TopicId, Supplier<Expiry>> waiting = new LinkedHashMap<>();
  private final Map<TopicId, Long> failingSinceNanos = new HashMap<>();
  private boolean searching;

  ExpiryQueue(TopicContext context) {
    this.context = context;
    this.starting = new Deferred(context.loop(), this::startNext);
  }

  /**
   * Replaces any expiry that is queued for the same topic. The segments are listed only when its
   * turn comes.
   */
  void add(Topic topic, Supplier<List<SealedSegment>> segments) {
    waiting.put(topic.id(), () -> new Expiry(topic, topic.settings(), segments.get(), segments));
    starting.request();
  }

  private void startNext() {
    if (searching || waiting.isEmpty()) {
      return;
    }
    searching = true;
    Expiry expiry = waiting.pollFirstEntry().getValue().get();
    TopicId topic = expiry.topic().id();
    NavigableSet<Long> boundaries = new TreeSet<>(expiry.topic().boundaries());
    Callback<StepFunction> searched =
        Callback.of(
            floor -> drop(expiry, floor, boundaries), failure -> failed(expiry, boundaries));
    new FloorSearch(
            context,
            boundaries,
            expiry.segments(),
            result -> {
              if (result instanceof Result.Ok) {
                failingSinceNanos.remove(topic);
              }
              searched.complete(result);
              searching = false;
              starting.request();
            })
        .start();
  }

  /** A floor at the segments' ends may expire a cursor needlessly, but never hides a gap. */
  private void failed(Expiry expiry, Set<Long> boundaries) {
    long now = context.loop().nanoTime();
    failingSinceNanos.keySet().removeIf(topic -> context.topics().find(topic) == null);
    if (now - failingSinceNanos.computeIfAbsent(expiry.topic().id(), topic -> now)
        >= SEARCH_TIMEOUT_NANOS) {
      drop(
          expiry,
          expiry.segments().stream()
              .map(gone -> StepFunction.over(gone.segment().keys(), gone.end()))
              .reduce(StepFunction.NONE, StepFunction::max),
          boundaries);
    }
  }

  private void drop(Expiry expiry, StepFunction floor, Set<Long> boundaries) {
    if (expiry.segments().isEmpty()) {
      return;
    }
    TopicId topic = expiry.topic().id();
    // What was queued during the search names these segments again.
    waiting.remove(topic);
    List<SegmentId> segments = expiry.segments().stream().map(SealedSegment::id).toList();
    context
        .leadership()
        .propose(
            new TopicCommand.Expire(topic, expiry.settings(), segments, floor, boundaries.size()),
            result -> {
              if (result instanceof Result.Ok && segments.size() == TopicCommand.MAX_SEGMENTS) {
                add(expiry.topic(), expiry.rest());
              }
            });
  }
}
