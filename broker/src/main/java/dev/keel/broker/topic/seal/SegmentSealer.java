package dev.keel.broker.topic.seal;

import static java.util.stream.Collectors.toCollection;

import dev.keel.broker.limits.RequestWaits;
import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.placement.SegmentPlacer;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealPlan;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.wire.DataRequest.Stop;
import dev.keel.runtime.KeyedWaiters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Seals segments and makes their successors: every roll, split, merge, failover and deletion.
 *
 * <ol>
 *   <li>Record that the segments are sealing. A fence cannot be undone, so any later leader must
 *       finish.
 *   <li>Fence the replicas, each of which flushes the fence and then reports its length.
 *   <li>Take the longest of a majority of the replies.
 *   <li>Have a majority hold the records up to there.
 *   <li>Commit the ends and the successors in one entry.
 * </ol>
 *
 * <p>Steps 2 to 4 are {@link SegmentFencing}. A writer that is alive makes them unnecessary: it
 * stops, waits until a majority has every record that it accepted, and reports the end itself.
 * Without a majority a seal is retried, until a replica returns or the {@link OfflineRangeRevival}
 * lets it end.
 */
public final class SegmentSealer {
  /** Each seal adds metadata for good, and restarts bring seals without end. */
  public static final Failure NO_SPACE =
      Failure.refused(
          ErrorCode.DISK_FULL,
          "The brokers keep their last space for deletions, so no writer is replaced: delete a topic, or add space.");

  private final TopicContext context;
  private final SegmentPlacer placer;
  private final Consumer<SegmentId> onSealed;
  private final NumberGaps numberGaps;
  private final KeyedWaiters<SegmentId> waiters;
  private final Set<SegmentId> beginning = new HashSet<>();

  /** The successors that have been proposed, and are not yet in their topics. */
  private final Map<SealJob, List<Placement>> finishing = new LinkedHashMap<>();

  /** The segments being sealed of which at least one replica has flushed a fence. */
  private final Set<SegmentId> fenced = new HashSet<>();

  /** The silent replicas of the segments whose last fencing found a majority, but no quorum. */
  private final Map<SegmentId, List<DiskId>> awaited = new LinkedHashMap<>();

  /** A topic for each deletion that waits for another seal to end. */
  private final List<TopicId> awaitingDeletion = new ArrayList<>();

  private boolean resigned;

  public SegmentSealer(TopicContext context, SegmentPlacer placer, Consumer<SegmentId> onSealed) {
    this.context = context;
    this.placer = placer;
    this.onSealed = onSealed;
    this.numberGaps = new NumberGaps(context.topics().all(), context.loop().random());
    this.waiters =
        new KeyedWaiters<>(
            context.loop(),
            Failure.unknown(
                ErrorCode.UNAVAILABLE,
                "A range of the topic is waiting for a majority of its replicas."));
  }

  /** Resumes the seals that earlier leaders began. */
  public void resume() {
    for (Topic topic : context.topics().all()) {
      topic.ranges().stream()
          .map(ActiveRange::sealing)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(plan -> findEnds(new SealJob(topic, plan, SealReason.RESUMED), 0));
    }
  }

  public void resign() {
    resigned = true;
    waiters.failAll(Failure.notLeader(null).withOutcome(Outcome.UNKNOWN));
  }

  /**
   * Begins a seal, unless one of its ranges is already sealing. Either way, {@code changed}
   * completes when the topic should be read again.
   *
   * <p>A deletion needs an instant at which no range is sealing, so no seal overtakes it.
   */
  public void replace(Topic topic, SealPlan plan, SealReason reason, Callback<Done> changed) {
    SealJob sealJob = new SealJob(topic, plan, reason);
    Optional<ActiveRange> conflicting = sealJob.ranges.stream().filter(this::isSealing).findFirst();
    boolean deletes = plan.equals(SealPlan.DELETE);
    if (conflicting.isPresent() && deletes) {
      awaitingDeletion.add(topic.id());
      waiters.await(
          conflicting.get().id(),
          RequestWaits.SEAL,
          result -> {
            awaitingDeletion.remove(topic.id());
            changed.complete(result);
          });
    } else if (conflicting.isPresent() || (!deletes && awaitingDeletion.contains(topic.id()))) {
      waiters.await(conflicting.orElse(sealJob.ranges.getFirst()).id(), RequestWaits.SEAL, changed);
    } else if (!reason.mayFreeSpace()
        && context
            .view()
            .get()
            .isFullForSeals(context.vnode(), reason == SealReason.READER_WAITS)) {
      context.loop().execute(() -> changed.fail(NO_SPACE));
    } else {
      begin(sealJob, changed);
    }
  }

  /**
   * Replaces a range's segment by another for the same keys, unless it has been replaced already.
   */
  public void roll(Topic topic, ActiveRange range, SealReason reason, Callback<Done> changed) {
    if (context.topics().isActive(topic, range)) {
      replace(topic, SealPlan.roll(range.keys()), reason, changed);
    } else {
      changed.ok(Done.DONE);
    }
  }

  public boolean isSealing(ActiveRange range) {
    return range.sealing() != null || beginning.contains(range.id());
  }

  public boolean hasFencedAReplicaOf(ActiveRange range) {
    return fenced.contains(range.id());
  }

  public Set<DiskId> awaitedDisks() {
    return awaited.values().stream()
        .flatMap(List::stream)
        .filter(disk -> !context.isUsable(disk))
        .collect(toCollection(LinkedHashSet::new));
  }

  private void begin(SealJob sealJob, Callback<Done> changed) {
    beginning.addAll(sealJob.ids());
    context
        .leadership()
        .propose(
            new TopicCommand.BeginSeal(sealJob.topic.name(), sealJob.ids(), sealJob.plan),
            result -> {
              sealJob.ids().forEach(beginning::remove);
              switch (result) {
                case Result.Ok<Done> begun -> {
                  waiters.await(sealJob.ids().getFirst(), RequestWaits.SEAL, changed);
                  Mark.FOLLOWERS_CHANGE_AS_A_SEAL_BEGINS.reachIf(sealJob.hasOldFollowers());
                  // The followers are fixed only once BeginSeal has committed.
                  findEnds(new SealJob(sealJob.topic, sealJob.plan, sealJob.reason), 0);
                }
                case Result.Failed<Done>(var failure) -> {
                  changed.fail(failure);
                  sealJob.ids().forEach(waiters::wake);
                }
              }
            });
  }

  private void findEnds(SealJob sealJob, int failures) {
    if (resigned) {
      return;
    }
    Callback<Done> finished =
        Callback.of(
            done -> onSealCommitted(sealJob),
            failure -> context.retries().after(failures + 2, () -> retry(sealJob, failures + 1)));
    // A dead writer seems up to gossip for a while, and its failover must not all be forwarded.
    SegmentFencing.Caller replicas =
        failures == 0 ? context.replicas()::call : context.replicasByAnyPath()::call;
    Gather.all(
        sealJob.ranges,
        (range, found) -> findEnd(sealJob.topic, range, replicas, found),
        finished.<List<SegmentEnd>>delegateFailure(ends -> commit(sealJob, ends, finished)));
  }

  /** An offline range must not hold up the buddy that it was being merged with. */
  private void retry(SealJob sealJob, int failures) {
    Mark.SEAL_IS_RETRIED.reach();
    if (resigned
        || !sealJob.isMerge()
        || sealJob.ranges.stream().noneMatch(range -> range.isOffline(context.map()))) {
      findEnds(sealJob, failures);
      return;
    }
    context
        .leadership()
        .propose(
            new TopicCommand.CancelMerge(sealJob.topic.name(), sealJob.ids(), sealJob.plan),
            Callback.of(
                cancelled ->
                    sealJob.ranges.forEach(
                        range ->
                            findEnds(
                                new SealJob(
                                    sealJob.topic, SealPlan.roll(range.keys()), sealJob.reason),
                                0)),
                failure -> findEnds(sealJob, failures)));
  }

  private void findEnd(
      Topic topic, ActiveRange range, SegmentFencing.Caller replicas, Callback<SegmentEnd> done) {
    Segment segment = range.segment();
    Callback<SegmentEnd> orFromSurvivors =
        Callback.of(
            done::ok,
            failure -> {
              if (topic.rangeAt(range.keys().from()).reviving() && range.isOffline(context.map())) {
                OfflineRangeRevival.longestSurvivingCopy(context, range, done);
              } else {
                done.fail(failure);
              }
            });
    Runnable fence =
        () ->
            new SegmentFencing(replicas, segment, new RangeSeal(topic, range), orFromSurvivors)
                .start(context.view().get());
    if (context.replicas().isDown(range.writer())) {
      fence.run();
    } else {
      context
          .replicas()
          .call(
              range.writer(),
              new Stop(segment),
              Callback.of(end -> done.ok(new SegmentEnd(end, List.of())), failure -> fence.run()));
    }
  }

  private void commit(SealJob sealJob, List<SegmentEnd> ends, Callback<Done> done) {
    List<Placement> placements =
        placer.place(
            sealJob.plan.successors().size(), sealJob.ids(), placementsAfterSeals(sealJob.topic));
    finishing.put(sealJob, placements);
    List<CopySummary> summaries = ends.stream().map(SegmentEnd::summary).toList();
    // Little outlives a deletion, and the copy summaries of all a topic's ranges may not fit in a
    // Raft entry.
    boolean deletes = sealJob.plan.equals(SealPlan.DELETE);
    List<SegmentEnd> kept = deletes ? List.of() : ends;

    boolean mayHaveHadSuccessors =
        sealJob.ranges.stream().anyMatch(sealJob.topic::mayHaveLostSuccessorsOf);
    long lowestStart =
        RestoreGap.lowestStartAfter(
            sealJob.ranges, ends, mayHaveHadSuccessors, context.loop().random());
    List<PossibleGap> gaps = new ArrayList<>();
    for (int i = 0; i < kept.size(); i++) {
      SegmentEnd end = kept.get(i);
      if (end.possibleGap() != null || end.inDoubt() || mayHaveHadSuccessors) {
        gaps.add(
            end.gapUpTo(lowestStart, sealJob.ranges.get(i).segment(), context.loop().wallMillis()));
      }
    }
    context
        .leadership()
        .propose(
            new TopicCommand.FinishSeal(
                sealJob.topic.name(),
                sealJob.ids(),
                deletes ? sealJob.topic.producers().outlivingTopic(summaries) : summaries,
                sealJob.plan,
                placements,
                kept.stream().flatMap(end -> end.tails().stream()).toList(),
                lowestStart,
                numberGaps.lowestNumberOf(sealJob.topic),
                gaps),
            result -> {
              finishing.remove(sealJob);
              done.complete(result);
            });
  }

  /** Where a topic will be written after the seals under way, as far as that has been decided. */
  private List<Placement> placementsAfterSeals(Topic topic) {
    return Stream.concat(
            topic.ranges().stream()
                .filter(range -> range.sealing() == null)
                .map(range -> range.segment().placement()),
            finishing.entrySet().stream()
                .filter(entry -> entry.getKey().topic.id().equals(topic.id()))
                .flatMap(entry -> entry.getValue().stream()))
        .toList();
  }

  private void onSealCommitted(SealJob sealJob) {
    Mark.NEXT_LEADER_FINISHES_A_SEAL.reachIf(sealJob.reason == SealReason.RESUMED);
    long nanos = context.loop().nanoTime() - sealJob.beganNanos;
    for (ActiveRange range : sealJob.ranges) {
      context.events().sealed(sealJob.topic.name(), range.segment(), sealJob.reason, nanos);
    }
    sealJob.ids().forEach(fenced::remove);
    sealJob.ids().forEach(awaited::remove);
    sealJob.ids().forEach(onSealed);
    sealJob.ids().forEach(waiters::wake);
  }

  private final class RangeSeal implements SegmentFencing.Seal {
    private final Topic topic;
    private final ActiveRange range;

    RangeSeal(Topic topic, ActiveRange range) {
      this.topic = topic;
      this.range = range;
    }

    @Override
    public boolean isForDeletion() {
      return SealPlan.DELETE.equals(range.sealing()) || awaitingDeletion.contains(topic.id());
    }

    @Override
    public void onFence() {
      if (context.topics().isActive(topic, range)) {
        fenced.add(range.id());
      }
    }

    @Override
    public void onWaitingFor(List<DiskId> silent) {
      if (context.topics().isActive(topic, range)) {
        awaited.put(range.id(), silent);
      }
    }
  }

  /** A plan, and the ranges that it ends. */
  private final class SealJob {
    final Topic topic;
    final SealPlan plan;
    final SealReason reason;
    final long beganNanos = context.loop().nanoTime();
    final List<ActiveRange> ranges;

    SealJob(Topic topic, SealPlan plan, SealReason reason) {
      this.reason = reason;
      this.topic = topic;
      this.plan = plan;
      this.ranges = topic.rangesOver(plan.keys().from(), plan.keys().to());
    }

    boolean hasOldFollowers() {
      return ranges.stream()
          .anyMatch(
              range -> !range.placement().equals(topic.rangeAt(range.keys().from()).placement()));
    }

    boolean isMerge() {
      return ranges.size() > 1 && !plan.equals(SealPlan.DELETE);
    }

    List<SegmentId> ids() {
      return ranges.stream().map(ActiveRange::id).toList();
    }
  }
}
