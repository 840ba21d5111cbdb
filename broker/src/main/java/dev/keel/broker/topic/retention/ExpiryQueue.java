package dev.keel.broker.topic.retention;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.Floor;
import dev.keel.broker.topic.state.ReplicaTaskQueues.Kind;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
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

  /** Nothing of the topic is being searched, so its next failure begins a new wait. */
  void forget(TopicId topic) {
    failingSinceNanos.remove(topic);
  }

  private void startNext() {
    if (searching || waiting.isEmpty() || proposedWeight >= TopicCommand.MAX_SEGMENTS) {
      return;
    }
    Candidate next = waiting.pollFirstEntry().getValue();
    List<SealedSegment> oldest = next.expired().apply(1);
    if (oldest.isEmpty() || areAllBehind(oldest.getFirst().replicas())) {
      forget(next.topic().id());
      starting.request();
      return;
    }
    searching = true;
    var expiry =
        new Expiry(next, next.topic().settings(), next.expired().apply(TopicCommand.MAX_SEGMENTS));
    TopicId topic = expiry.topic().id();
    NavigableSet<Long> boundaries = new TreeSet<>(expiry.topic().boundaries());
    new FloorSearch(
            context,
            boundaries,
            expiry.segments(),
            this::isUnreadable,
            result -> {
              if (result instanceof Result.Ok<Floor>(var floor)) {
                failingSinceNanos.remove(topic);
                drop(expiry, floor, boundaries);
              }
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
                    context.topics().replicaTasks().tasksOf(disk, Kind.DELETE).size()
                        >= TopicCommand.MAX_SEGMENTS);
  }

  /** A replica that is only away may yet say which keys had records, and is waited for. */
  private boolean isUnreadable(SealedSegment segment) {
    long now = context.loop().nanoTime();
    TopicId topic = segment.id().topic();
    failingSinceNanos.keySet().removeIf(each -> context.topics().find(each) == null);
    if (segment.replicas().stream().anyMatch(this::isAway)) {
      failingSinceNanos.remove(topic);
      return false;
    }
    return now - failingSinceNanos.computeIfAbsent(topic, unused -> now) >= SEARCH_TIMEOUT_NANOS;
  }

  private boolean isAway(DiskId disk) {
    return !context.isUsable(disk)
        && context.map().broker(disk).isPresent()
        && context.map().departures().get(disk) != Departure.REMOVE;
  }

  private void drop(Expiry expiry, Floor floor, Set<Long> boundaries) {

    TopicId topic = expiry.topic().id();
    // What was queued during the search names these segments again.
    waiting.remove(topic);
    List<SegmentId> segments = expiry.segments().stream().map(SealedSegment::id).toList();
    int weight = Math.max(LEAST_WEIGHT, segments.size());
    proposedWeight += weight;
    context
        .leadership()
        .propose(
            new TopicCommand.Expire(
                topic,
                expiry.settings(),
                segments,
                floor.exact(),
                boundaries.size(),
                floor.unread()),
            result -> {
              proposedWeight -= weight;
              starting.request();
              if (result instanceof Result.Ok && segments.size() == TopicCommand.MAX_SEGMENTS) {
                add(expiry.topic(), expiry.candidate().expired());
              }
            });
  }
}
