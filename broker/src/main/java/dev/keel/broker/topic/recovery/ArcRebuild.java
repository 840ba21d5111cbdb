package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.broker.topic.state.RecoveryStep;
import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One attempt to rebuild all the topics of a vnode's arc, one name at a time.
 *
 * <ol>
 *   <li>Ask every serving broker which topics it has copies of.
 *   <li>Have them all fence and list the copies of each topic that has had the name.
 *   <li>Rebuild the latest that had not been deleted, drop those that certainly had, and list the
 *       others as orphaned tails.
 * </ol>
 */
public final class ArcRebuild {
  private static final int TAILS_PER_STEP = 5_000;

  private static final Comparator<TopicCopies> EARLIEST_FIRST =
      Comparator.comparingLong((TopicCopies each) -> each.lastOpenedIn().value())
          .thenComparingLong(TopicCopies::layoutVersion);

  private final TopicContext context;
  private final ClusterSweep sweep;
  private final SegmentPlacer placer;
  private final Term lastTerm;
  private final NavigableMap<TopicName, Set<TopicId>> remaining = new TreeMap<>();

  /** {@code lastTerm} is that of the survivor's last command. */
  public ArcRebuild(TopicContext context, long lastHash, Term lastTerm, BooleanSupplier resigned) {
    this.context = context;
    this.sweep = new ClusterSweep(context, lastHash, lastTerm, resigned);
    this.placer = new SegmentPlacer(context);
    this.lastTerm = lastTerm;
  }

  public void run(Callback<Done> done) {
    sweep.listTopics(
        done.delegateFailure(
            names -> {
              context.topics().all().forEach(topic -> note(topic.id(), topic.name()));
              names.forEach(this::note);
              // Their copies stay orphaned tails, and must not displace a topic of the same name.
              Set<TopicId> takenBack = context.topics().tails().takenBackTopics();
              remaining.values().forEach(namesakes -> namesakes.removeAll(takenBack));
              rebuildNext(done);
            }));
  }

  private void note(TopicId id, TopicName name) {
    remaining.computeIfAbsent(name, unused -> new TreeSet<>()).add(id);
  }

  private void rebuildNext(Callback<Done> done) {
    Map.Entry<TopicName, Set<TopicId>> next = remaining.pollFirstEntry();
    if (sweep.isOutdated()) {
      done.refuse(ErrorCode.UNAVAILABLE, "A broker has joined or returned, and may have copies.");
    } else if (next == null) {
      done.ok(Done.DONE);
    } else {
      Callback<Done> rebuilt = done.delegateFailure(one -> rebuildNext(done));
      Gather.all(
          List.copyOf(next.getValue()),
          sweep::fence,
          done.<List<TopicCopies>>delegateFailure(
              namesakes -> rebuild(next.getKey(), namesakes, rebuilt)));
    }
  }

  private void rebuild(TopicName name, List<TopicCopies> namesakes, Callback<Done> done) {
    // A topic that the survivor should have had is rebuilt only if it displaces no other.
    TopicCopies latest =
        namesakes.stream()
            .filter(copies -> !wasDeleted(copies) && mayBeLive(copies))
            .max(
                Comparator.comparing((TopicCopies copies) -> !wasTakenBack(copies))
                    .thenComparing(EARLIEST_FIRST))
            .orElse(null);
    List<RecoveryStep> steps = new ArrayList<>();
    for (TopicCopies copies : namesakes) {
      if (mayBeDropped(copies)) {
        steps.add(new RecoveryStep.Drop(copies.topic(), copies.holders()));
      } else if (!copies.equals(latest)) {
        knownOf(copies).ifPresent(known -> steps.add(new RecoveryStep.Displace(known.id())));
        steps.addAll(asTails(name, copies));
        knownOf(copies).ifPresent(known -> steps.addAll(tailsOfAbsent(known, copies)));
      }
    }
    Gather.all(
        steps,
        this::propose,
        done.<List<Done>>delegateFailure(
            dropped -> {
              if (latest == null) {
                done.ok(Done.DONE);
              } else {
                propose(
                    new RecoveryStep.Declare(
                        latest.topic(), name, latest.settings(knownOf(latest))),
                    done.delegateFailure(
                        declared ->
                            new TopicRebuild(context, placer, knownOf(latest).orElseThrow(), latest)
                                .run(done)));
              }
            }));
  }

  /** An audit may have marked all its records as taken back. */
  private boolean mayBeLive(TopicCopies copies) {
    return knownOf(copies).isPresent()
        || copies.segments().values().stream().anyMatch(SegmentCopies::hasRecords);
  }

  /** The survivor would have a topic of its own history that is older than its last term. */
  private boolean wasTakenBack(TopicCopies copies) {
    return knownOf(copies).isEmpty()
        && copies.segments().values().stream()
            .anyMatch(segment -> lastTerm.isAfter(segment.descriptor().openedIn()));
  }

  /** In as few steps as fit, since a later attempt passes over a topic that has any such tail. */
  static List<RecoveryStep> asTails(TopicName name, TopicCopies copies) {
    List<Finding> tails = new ArrayList<>();
    for (SegmentCopies found :
        Stream.concat(copies.segments().values().stream(), copies.takenBack().stream()).toList()) {
      for (DiskId holder : found.reachingBeyond(found.segment().start())) {
        tails.add(new Finding.Tail(PossibleTail.ofTakenBackTopic(name, found.segment(), holder)));
      }
    }
    return adopting(copies, tails);
  }

  /** Their audit marks these copies, or a later recovery could rebuild the topic from them. */
  private static List<RecoveryStep> tailsOfAbsent(Topic known, TopicCopies copies) {
    List<Finding> tails = new ArrayList<>();
    BiConsumer<Segment, List<DiskId>> add =
        (segment, replicas) ->
            replicas.stream()
                .filter(copies.absent()::contains)
                .map(holder -> PossibleTail.ofTakenBackTopic(known.name(), segment, holder))
                .forEach(tail -> tails.add(new Finding.Tail(tail)));
    for (var sealed : known.sealedSegments().oldest(known.sealedSegments().count())) {
      add.accept(sealed.segment(), sealed.replicas());
    }
    for (var range : known.ranges()) {
      add.accept(range.segment(), range.segment().placement().replicas());
    }
    return adopting(copies, tails);
  }

  private static List<RecoveryStep> adopting(TopicCopies copies, List<Finding> tails) {
    List<RecoveryStep> steps = new ArrayList<>();
    for (int from = 0; from < tails.size(); from += TAILS_PER_STEP) {
      List<Finding> part = tails.subList(from, Math.min(tails.size(), from + TAILS_PER_STEP));
      steps.add(new RecoveryStep.Adopt(copies.topic(), List.copyOf(part)));
    }
    return steps;
  }

  private boolean wasDeleted(TopicCopies copies) {
    return copies.wasTopicDeleted() || isBeingDeleted(copies);
  }

  /**
   * A broker's word of a deletion may be of a history that an operator gave up, with no later copy
   * left to show that. So that word alone destroys no record.
   */
  private boolean mayBeDropped(TopicCopies copies) {
    return isBeingDeleted(copies)
        || (copies.wasTopicDeleted() && copies.holders().isEmpty() && knownOf(copies).isEmpty());
  }

  /** A deletion's last entry follows a committed first, so the survivor's word of one holds. */
  private boolean isBeingDeleted(TopicCopies copies) {
    ReplicaTaskQueues tasks = context.topics().replicaTasks();
    var everything = new SegmentId(copies.topic(), Long.MAX_VALUE);
    return tasks.replicasWithTasks().stream()
        .anyMatch(replica -> tasks.hasPendingTask(replica, everything));
  }

  private Optional<Topic> knownOf(TopicCopies copies) {
    return Optional.ofNullable(context.topics().find(copies.topic()));
  }

  private void propose(RecoveryStep step, Callback<Done> done) {
    context.leadership().propose(new TopicCommand.Recover(step), done);
  }
}
