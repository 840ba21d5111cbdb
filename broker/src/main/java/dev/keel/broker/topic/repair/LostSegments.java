package dev.keel.broker.topic.repair;

import static java.util.stream.Collectors.toSet;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.MeasureCopies;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sealed segments whose every whole copy is on a lost disk, and shortens them on an
 * operator's command. Such a segment stops its keys' readers.
 *
 * <p>The metadata only gives the suspects, since a replica's task may be done and not yet recorded.
 * A segment is lost once each replica that serves has answered that its copy is short.
 */
public final class LostSegments {
  private final TopicContext context;
  private final ReplicaCensus census;
  private final Deque<SegmentId> suspects = new ArrayDeque<>();
  private final Map<TopicId, Set<SegmentId>> lost = new LinkedHashMap<>();
  private @Nullable SealedSegmentScan scan;

  /** The lists of replicas that are all lost, as of the last scan. */
  private Set<List<DiskId>> scanned = Set.of();

  private boolean measuring;

  public LostSegments(TopicContext context, ReplicaCensus census) {
    this.context = context;
    this.census = census;
  }

  public boolean anyOf(Topic topic) {
    return stillLost(topic.id()).findAny().isPresent();
  }

  public List<OfflineRange> of(Topic topic) {
    return stillLost(topic.id())
        .limit(OfflineRange.MAX_SEALED_LISTED)
        .map(each -> new OfflineRange(each.id(), each.segment().keys(), survivors(each)))
        .toList();
  }

  /** The census must be current. */
  public void runRound() {
    lost.keySet().removeIf(topic -> stillLost(topic).findAny().isEmpty());
    findWithoutSurvivors();
    if (suspects.isEmpty()) {
      findUnfinished();
    }
    if (!measuring && !suspects.isEmpty()) {
      measuring = true;
      measure(
          Stream.generate(suspects::remove)
              .limit(Math.min(suspects.size(), TopicCommand.MAX_SEGMENTS))
              .toList(),
          found -> {
            measuring = false;
            found.ends().keySet().forEach(this::noteLost);
          });
    }
  }

  /** Shortens those of a topic's segments that are lost. It leaves any others alone. */
  public void cut(Topic topic, List<SegmentId> segments, Callback<Done> done) {
    measure(
        segments,
        found -> {
          if (found.unanswered()) {
            done.refuse(
                ErrorCode.UNAVAILABLE,
                "A broker that may have the records does not answer: start it, or wait until it is lost.");
          } else if (found.ends().isEmpty()) {
            done.ok(Done.DONE);
          } else {
            context
                .leadership()
                .propose(
                    new TopicCommand.CutSegments(topic.id(), found.ends()),
                    done.delegateFailure(
                        applied -> {
                          lost.getOrDefault(topic.id(), new HashSet<>())
                              .removeAll(found.ends().keySet());
                          done.ok(applied);
                        }));
          }
        });
  }

  private void findWithoutSurvivors() {
    if (scan == null || scan.isFinished()) {
      Set<List<DiskId>> gone =
          census.segmentsByReplicas().keySet().stream()
              .filter(replicas -> replicas.stream().noneMatch(context.map()::isServing))
              .collect(toSet());
      scan = scanned.containsAll(gone) ? null : census.scan(gone);
      scanned = gone;
    }
    if (scan != null) {
      scan.next().forEach(each -> noteLost(each.id()));
    }
  }

  private void findUnfinished() {
    ReplicaTaskQueues tasks = context.topics().replicaTasks();
    tasks.replicasWithTasks().stream()
        .filter(context::isUsable)
        .flatMap(tasks::incompleteCopiesOf)
        .filter(copy -> isSuspect(copy.id(), copy.replicas()))
        .map(CompleteCopy::id)
        .filter(id -> !lost.getOrDefault(id.topic(), Set.of()).contains(id))
        .distinct()
        .forEach(suspects::add);
  }

  private void noteLost(SegmentId segment) {
    lost.computeIfAbsent(segment.topic(), absent -> new LinkedHashSet<>()).add(segment);
  }

  private Stream<SealedSegment> stillLost(TopicId topic) {
    return stillSuspect(lost.getOrDefault(topic, Set.of()));
  }

  private Stream<SealedSegment> stillSuspect(Collection<SegmentId> segments) {
    return segments.stream()
        .map(context.topics()::sealed)
        .filter(Objects::nonNull)
        .filter(each -> isSuspect(each.id(), each.replicas()));
  }

  /** Whether a replica is lost, and no other is known to have a whole copy. */
  private boolean isSuspect(SegmentId segment, List<DiskId> replicas) {
    ClusterMap map = context.map();
    return !replicas.stream().allMatch(map::isServing)
        && replicas.stream()
            .filter(map::isServing)
            .allMatch(disk -> context.topics().replicaTasks().isCompleting(disk, segment));
  }

  private List<DiskId> survivors(SealedSegment each) {
    return each.replicas().stream().filter(context.map()::isServing).toList();
  }

  /** The end of the longest surviving copy of each lost segment, and whether some are undecided. */
  private record Measured(Map<SegmentId, Long> ends, boolean unanswered) {}

  private void measure(List<SegmentId> ids, Consumer<Measured> done) {
    List<SealedSegment> segments = stillSuspect(ids).toList();
    Map<DiskId, List<SegmentId>> questions = new LinkedHashMap<>();
    for (SealedSegment each : segments) {
      survivors(each)
          .forEach(
              disk -> questions.computeIfAbsent(disk, absent -> new ArrayList<>()).add(each.id()));
    }
    Map<SegmentId, Long> longest = new HashMap<>();
    Set<SegmentId> unanswered = new HashSet<>();
    Gather.<Map.Entry<DiskId, List<SegmentId>>, MeasureCopies.Ends>each(
        List.copyOf(questions.entrySet()),
        (question, answered) ->
            context
                .replicas()
                .call(
                    question.getKey(),
                    new MeasureCopies(question.getValue()),
                    result -> {
                      if (result instanceof Result.Failed) {
                        unanswered.addAll(question.getValue());
                      }
                      answered.complete(result);
                    }),
        results -> {
          Gather.values(results)
              .forEach(
                  ends -> ends.intact().forEach((id, end) -> longest.merge(id, end, Math::max)));
          Map<SegmentId, Long> ends = new LinkedHashMap<>();
          for (SealedSegment each : segments) {
            long end = longest.getOrDefault(each.id(), 0L);
            if (end < each.end() && !unanswered.contains(each.id())) {
              ends.put(each.id(), end);
            }
          }
          done.accept(new Measured(ends, !unanswered.isEmpty()));
        });
  }
}
