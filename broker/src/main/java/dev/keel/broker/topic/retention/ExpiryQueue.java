package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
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
import java.util.function.IntFunction;

/**
 * Queues expired segments for deletion. It finds each topic's new floor and proposes the expiry,
 * one topic at a time, since a {@link FloorSearch} may read the segments. The proposals that are
 * not applied yet are limited, since one turn may apply them all.
 */
final class ExpiryQueue {
  /** How long unreadable segments hold up a topic's retention, before the floor is assumed. */
  private static final long SEARCH_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** The least that a proposal counts for, in segments. It repacks a page, however few it names. */
  private static final int LEAST_WEIGHT = 32;

  /** {@code expired} gives those among so many of the topic's oldest segments that have expired. */
  private record Candidate(Topic topic, IntFunction<List<SealedSegment>> expired) {}

  private record Expiry(Candidate candidate, TopicSettings settings, List<SealedSegment> segments) {
    Topic topic() {
      return candidate.topic();
    }
  }

  private final TopicContext context;
  private final Deferred starting;
  private final SequencedMap<TopicId, Candidate> waiting = new LinkedHashMap<>();
  private final Map<TopicId, Long> failingSinceNanos = new HashMap<>();
  private boolean searching;
  private int proposedWeight;

  ExpiryQueue(TopicContext context) {
    this.context = context;
    this.starting = new Deferred(context.loop(), this::startNext);
  }

  /**
   * Replaces any expiry that is queued for the same topic. The segments are listed only when its
   * turn comes.
   */
  void add(Topic topic, IntFunction<List<SealedSegment>> expired) {
    waiting.put(topic.id(), new Candidate(topic, expired));
    starting.request();
  }

  private void startNext() {
    if (searching || waiting.isEmpty() || proposedWeight >= TopicCommand.MAX_SEGMENTS) {
      return;
    }
    Candidate next = waiting.pollFirstEntry().getValue();
    List<SealedSegment> oldest = next.expired().apply(1);
    if (oldest.isEmpty() || areAllBehind(oldest.getFirst().replicas())) {
      starting.request();
      return;
    }
    searching = true;
    var expiry =
        new Expiry(next, next.topic().settings(), next.expired().apply(TopicCommand.MAX_SEGMENTS));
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

  /**
   * Whether each usable replica has many deletions pending. More would free no space sooner, and
   * would only make the vnode's snapshots larger.
   */
  private boolean areAllBehind(List<DiskId> replicas) {
    List<DiskId> usable = replicas.stream().filter(context::isUsable).toList();
    return !usable.isEmpty()
        && usable.stream()
            .allMatch(
                disk ->
                    context.topics().replicaTasks().hasDeletions(disk, TopicCommand.MAX_SEGMENTS));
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

    TopicId topic = expiry.topic().id();
    // What was queued during the search names these segments again.
    waiting.remove(topic);
    List<SegmentId> segments = expiry.segments().stream().map(SealedSegment::id).toList();
    int weight = Math.max(LEAST_WEIGHT, segments.size());
    proposedWeight += weight;
    context
        .leadership()
        .propose(
            new TopicCommand.Expire(topic, expiry.settings(), segments, floor, boundaries.size()),
            result -> {
              proposedWeight -= weight;
              starting.request();
              if (result instanceof Result.Ok && segments.size() == TopicCommand.MAX_SEGMENTS) {
                add(expiry.topic(), expiry.candidate().expired());
              }
            });
  }
}
