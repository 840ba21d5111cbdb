package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.DiskProgress;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.TopicRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state machine for all the topics of one vnode. */
public final class TopicStateMachine {
  private static final Result<Done> APPLIED = Result.ok(Done.DONE);
  private static final Result<Done> STALE_COMMAND =
      Result.refused(ErrorCode.MOVED, "The topic has changed meanwhile.");

  private static final Result<Done> SETTINGS_CHANGED =
      Result.refused(
          ErrorCode.CONFLICT,
          "Others are changing the topic's settings: look at them, and try again.");

  /** Bounds the heap that a vnode's topics take, beside their producers and sealed segments. */
  private static final int MAX_RANGES = 30_000;

  /** An owner of tokens leaves room for one range for so many of its own, for the other owners. */
  private static final int OWN_RANGES_PER_FREE = 7;

  private static final Result<Done> NO_ROOM_FOR_RANGES =
      Result.refused(
          ErrorCode.CONFLICT,
          "The topic's vnode has as many ranges as it can keep: delete topics, or split the vnode.");

  private final MetadataSettings packing;
  private final SequencedMap<TopicName, Topic> byName = new LinkedHashMap<>();
  private final Map<TopicId, Topic> byId = new HashMap<>();
  private final ReplicaTaskQueues replicaTasks = new ReplicaTaskQueues();
  private final SealedCopyHolders holders = new SealedCopyHolders();
  private final FollowerEditor followers = new FollowerEditor(this);
  private final PossibleTails tails = new PossibleTails();
  private final TailVerdicts verdicts = new TailVerdicts(this);
  private final SealedSegmentEditor editor = new SealedSegmentEditor(this, replicaTasks);
  private final VnodeProducers producers = new VnodeProducers(this);
  private final RecoveryApplier recovery = new RecoveryApplier(this, editor);
  private long revision;
  private Term term = Term.NONE;

  /**
   * Shared by the topics, so that a recreated topic has a higher version than the deleted one had.
   */
  private long layoutVersion;

  private DeletedTopics deleted = DeletedTopics.NONE;
  private long counterFloor;
  private VnodeClock clock = VnodeClock.NEW;

  public TopicStateMachine(MetadataSettings packing) {
    this.packing = packing;
  }

  public Collection<Topic> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  public Stream<ActiveRange> ranges() {
    return all().stream().flatMap(topic -> topic.ranges().stream());
  }

  public VnodeClock clock() {
    return clock;
  }

  public VnodeProducers producers() {
    return producers;
  }

  /** Every sealed segment, for a caller that works through them over several turns. */
  public List<SegmentPage> sealedPages() {
    return all().stream().flatMap(topic -> topic.sealedSegments().pages()).toList();
  }

  public @Nullable Topic find(TopicId id) {
    return byId.get(id);
  }

  public Optional<ActiveRange> active(SegmentId segment) {
    return Optional.ofNullable(find(segment.topic())).flatMap(topic -> topic.rangeOf(segment));
  }

  public @Nullable SealedSegment sealed(SegmentId segment) {
    Topic topic = find(segment.topic());
    return topic == null ? null : topic.sealedSegments().find(segment);
  }

  /**
   * Whether the kept replicas' copies are complete, and the disk's own is known to have no tail.
   */
  public boolean isSurplus(SealedSegment segment, DiskId disk, List<DiskId> kept) {
    return segment.replicas().contains(disk)
        && segment.replicas().containsAll(kept)
        && !tails.isHeldBy(disk, segment.id())
        && Stream.concat(kept.stream(), Stream.of(disk))
            .noneMatch(replica -> replicaTasks.hasPendingTask(replica, segment.id()));
  }

  public DeletedTopics deleted() {
    return deleted;
  }

  /** All numbers and versions from before the vnode's last recovery are below this. */
  public long counterFloor() {
    return counterFloor;
  }

  public void skipCountersTo(long floor) {
    counterFloor = floor;
    layoutVersion = Math.max(layoutVersion, floor);
    deleted = deleted.afterRecovery(floor);
    holders.doubtAll();
  }

  /**
   * Goes on after an election that may have lost the last entries.
   *
   * @return a number that is at least {@code jump} beyond the last skip or recovery
   */
  public long skipCountersBy(long jump) {
    revision++;
    layoutVersion += jump;
    deleted = deleted.skippedBy(jump);
    all().forEach(topic -> topic.skipCountersBy(jump));
    holders.doubtAll();
    return layoutVersion;
  }

  /** Must precede each command, since a snapshot does not keep it. */
  public void enter(Term ofCommand) {
    term = ofCommand;
  }

  Term term() {
    return term;
  }

  long nextLayoutVersion() {
    return ++layoutVersion;
  }

  public ReplicaTaskQueues replicaTasks() {
    return replicaTasks;
  }

  public SealedCopyHolders holders() {
    return holders;
  }

  public PossibleTails tails() {
    return tails;
  }

  /** The tails that await an operator. */
  public List<OrphanedTail> orphanedTails() {
    return tails
        .all()
        .filter(PossibleTail::isOrphaned)
        .map(tail -> tail.describe(topicOf(tail)))
        .toList();
  }

  /** The whole tail must match, or a caller could name any topic's under the name of its own. */
  public boolean lists(OrphanedTail orphaned) {
    PossibleTail tail = tails.find(orphaned.holder(), orphaned.segment());
    return tail != null && tail.isOrphaned() && tail.describe(topicOf(tail)).equals(orphaned);
  }

  private TopicName topicOf(PossibleTail tail) {
    TopicName takenBack = tail.takenBackTopic();
    return takenBack != null ? takenBack : requireNonNull(find(tail.segment().topic())).name();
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
  public boolean isActive(Topic topic, ActiveRange range) {
    return topic.equals(byName.get(topic.name()))
        && topic.rangeAt(range.keys().from()).id().equals(range.id());
  }

  /** Rises whenever anything may have changed. It is this replica's own count. */
  public long revision() {
    return revision;
  }

  public Result<Done> apply(TopicCommand command) {
    revision++;
    return switch (command) {
      case TopicCommand.Create create -> create(create);
      case TopicCommand.Alter alter ->
          withSettingsOf(
              alter.topic(),
              alter.id(),
              alter.settingsVersion(),
              topic -> topic.alter(alter.settings(), term));
      case TopicCommand.ResumeRetention(var name, var id, long version) ->
          withSettingsOf(name, id, version, Topic::resumeRetention);
      case TopicCommand.BeginSeal begin ->
          find(begin.topic()).then(topic -> beginSeal(topic, begin));
      case TopicCommand.FinishSeal finish ->
          find(finish.topic()).then(topic -> finishSeal(topic, finish));
      case TopicCommand.AllowRevival allow ->
          find(allow.topic()).then(topic -> allowRevival(topic, allow));
      case TopicCommand.CancelMerge cancel ->
          find(cancel.topic()).then(topic -> cancelMerge(topic, cancel));
      case TopicCommand.ReplaceFollower change ->
          followers.replace(change) ? APPLIED : STALE_COMMAND;
      case TopicCommand.AdmitFollowers admit -> followers.admit(admit.followers());
      case TopicCommand.AdmitHolders admit -> holders.admit(admit.changes());
      case TopicCommand.Claim claim ->
          find(claim.request().topic(), claim.topic()).then(topic -> producers.claim(topic, claim));
      case TopicCommand.RaiseFloors(var name, var id, var lastSequences) ->
          find(name, id).then(topic -> producers.raiseFloors(topic, lastSequences));
      case TopicCommand.Mark(var mark, var ends) -> mark(mark, ends);
      case TopicCommand.Note note ->
          find(note.request().topic()).then(topic -> producers.note(topic, note));
      case TopicCommand.AgeProducers(var now, long uptime) -> {
        clock = clock.polled(now, uptime);
        yield producers.age(clock.withoutJumps(now, uptime));
      }
      case TopicCommand.SaveUptime(long uptime) -> {
        clock = clock.raisedTo(uptime);
        yield APPLIED;
      }
      case TopicCommand.CutSegments cut -> editor.cut(cut);
      case TopicCommand.SkipForGroup(var name, var group) ->
          find(name).then(topic -> topic.skipFor(group));
      case TopicCommand.DateSegments date -> {
        clock = clock.raisedTo(date.uptimeMillis());
        yield editor.date(date);
      }
      case TopicCommand.Expire expire -> expire(expire);
      case TopicCommand.Trim trim -> trim(trim);
      case TopicCommand.AddReplicas add -> editor.addReplicas(add);
      case TopicCommand.DiscardSurplus discard -> editor.discardSurplus(discard);
      case TopicCommand.RemoveReplica remove -> editor.removeReplica(remove);
      case TopicCommand.ForgetDisk forgetDisk -> forgetDisk(forgetDisk.disk());
      case TopicCommand.MarkCopyIncomplete markCopyIncomplete ->
          editor.markCopyIncomplete(markCopyIncomplete.replica(), markCopyIncomplete.segments());
      case TopicCommand.FinishReplicaTask finish -> finishTask(finish);
      case TopicCommand.Recover(var step) -> recovery.apply(step);
      case TopicCommand.JudgeTails judge -> verdicts.judge(judge);
      case TopicCommand.DiscardTail discard -> verdicts.discard(discard.tail());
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
    if (create.deletions() != deleted.countFor(create.topic())) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "A topic was deleted while '"
              + create.topic()
              + "' was being created: create it again if it is still wanted.");
    }
    if (!hasRoomForRanges(create.owner(), create.placements().size())) {
      return NO_ROOM_FOR_RANGES;
    }
    Topic topic = make(create.topic(), create.id(), create.settings());
    topic.chargeTo(create.owner());
    topic.open(
        new SealPlan(KeyRange.ALL, KeyRange.cut(create.placements().size())),
        create.placements(),
        0,
        0,
        List.of(),
        term);
    return APPLIED;
  }

  /** A topic that has no ranges yet. */
  Topic make(TopicName name, TopicId id, TopicSettings settings) {
    Topic topic =
        new Topic(
            new TopicSnapshotItem.TopicHeader(
                name,
                id,
                settings,
                0,
                ++layoutVersion,
                counterFloor + 1,
                StepFunction.ZERO,
                List.of(),
                0,
                List.of(),
                term),
            packing);
    add(topic);
    producers.created(topic);
    return topic;
  }

  void remove(Topic topic, List<CopySummary> ends) {
    byName.remove(topic.name());
    byId.remove(topic.id());
    deleted = deleted.with(topic.name(), topic.id(), topic.layoutVersion());
    producers.deleted(topic, ends);
    verdicts.discardAllOf(topic.id());
    replicaTasks.deleteTopic(topic.id(), term, topic.disks());
  }

  private Result<Done> withSettingsOf(
      TopicName name, TopicId id, long version, Consumer<Topic> change) {
    return find(name, id)
        .then(
            topic -> {
              if (topic.settingsVersion() != version) {
                return SETTINGS_CHANGED;
              }
              change.accept(topic);
              return APPLIED;
            });
  }

  private boolean hasRoomForRanges(@Nullable String owner, int more) {
    int free = MAX_RANGES - more;
    int own = more;
    for (Topic topic : all()) {
      free -= topic.ranges().size();
      own += Objects.equals(topic.owner(), owner) ? topic.ranges().size() : 0;
    }
    return (owner == null ? 0 : own) <= OWN_RANGES_PER_FREE * free;
  }

  private Result<Done> beginSeal(Topic topic, TopicCommand.BeginSeal begin) {
    SealPlan plan = begin.plan();
    List<ActiveRange> ending = topic.rangesOver(plan.keys().from(), plan.keys().to());
    if (!areExactly(ending, begin.segments(), null)
        || !plan.keys().contains(ending.getFirst().keys())) {
      return STALE_COMMAND;
    }
    int change = plan.successors().size() - ending.size();
    if (change > 0 && rangesOnceSealed(topic) + change > TopicSettings.MAX_RANGES) {
      return Result.refused(
          ErrorCode.CONFLICT, "A topic may have at most " + TopicSettings.MAX_RANGES + " ranges.");
    }
    if (change > 0 && !topic.canSplit(plan.keys())) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "The topic has been split in too many places for so narrow a range to be split in a new one.");
    }
    if (change < 0
        && !plan.equals(SealPlan.DELETE)
        && rangesOnceSealed(topic) + change < topic.settings().minRanges()) {
      return Result.refused(
          ErrorCode.CONFLICT,
          "That would leave fewer ranges than the topic's minRanges: lower that first.");
    }
    if (change > 0 && !hasRoomForRanges(topic.owner(), change)) {
      return NO_ROOM_FOR_RANGES;
    }
    ending.forEach(range -> topic.put(range.sealedBy(plan)));
    return APPLIED;
  }

  private Result<Done> finishSeal(Topic topic, TopicCommand.FinishSeal finish) {
    SealPlan plan = finish.plan();
    List<ActiveRange> ending = topic.rangesOver(plan.keys().from(), plan.keys().to());
    if (!areExactly(ending, finish.segments(), plan)) {
      return STALE_COMMAND;
    }
    if (plan.equals(SealPlan.DELETE)) {
      remove(topic, finish.ends());
      return APPLIED;
    }
    finish.tails().forEach(tails::put);
    finish.possibleGaps().forEach(topic.gaps()::add);
    // Successors start at the highest of the ends, so that each key's positions keep rising.
    long start = finish.lowestStart();
    long notBeforeMillis = 0;
    Set<Predecessor> predecessors = new LinkedHashSet<>();
    for (int i = 0; i < ending.size(); i++) {
      ActiveRange range = ending.get(i);
      CopySummary summary = finish.ends().get(i);
      recordSealed(topic, range, summary);
      predecessors.addAll(
          range.predecessorsAfter(summary, before -> isBeingCompleted(topic, before)));
      // Lost replicas may have shown readers positions beyond a revived segment's end.
      long end = range.reviving() ? range.segment().positionLimit() : summary.end();
      start = Math.max(start, Math.max(range.segment().start(), end));
      boolean empty = summary.end() <= range.segment().start();
      notBeforeMillis =
          Math.max(
              notBeforeMillis, empty ? range.notBeforeMillis() : summary.lastTimestampMillis());
      boolean lacksReported = summary.end() < topic.producers().reportedEndOf(range.id().number());
      topic.producers().addSealed(range.id().number(), range.keys(), summary.lastSequences());
      if (range.reviving() || lacksReported) {
        topic.producers().doubtAcknowledged();
      }
    }

    if (plan.successors().size() != ending.size()) {
      topic.noteLayoutChange(++layoutVersion, plan.successors().size() > ending.size());
    }
    topic.skipNumbersBelow(finish.lowestNumber());
    topic.open(plan, finish.placements(), start, notBeforeMillis, predecessors, term);
    if (!finish.possibleGaps().stream().allMatch(PossibleGap::stopsEveryReader)) {
      topic.skipped().dropEndingAt(start); // The gap stops those cursors, and lets them skip.
    }
    producers.sealed(topic);
    return APPLIED;
  }

  private boolean isBeingCompleted(Topic topic, Predecessor segment) {
    SealedSegment sealed = sealed(new SegmentId(topic.id(), segment.number()));
    return sealed != null
        && sealed.replicas().stream()
            .anyMatch(disk -> replicaTasks.isCompleting(disk, sealed.id()));
  }

  private static Result<Done> allowRevival(Topic topic, TopicCommand.AllowRevival allow) {
    ActiveRange range = topic.rangeOf(allow.segment()).orElse(null);
    if (range == null || range.sealing() == null) {
      return STALE_COMMAND;
    }
    topic.put(range.revived());
    if (allow.forDeletion()) {
      topic.markForDeletion();
    }
    return APPLIED;
  }

  private static Result<Done> cancelMerge(Topic topic, TopicCommand.CancelMerge cancel) {
    SealPlan plan = cancel.plan();
    List<ActiveRange> ending = topic.rangesOver(plan.keys().from(), plan.keys().to());
    if (!areExactly(ending, cancel.segments(), plan)) {
      return STALE_COMMAND;
    }
    ending.forEach(range -> topic.put(range.sealedBy(SealPlan.roll(range.keys()))));
    return APPLIED;
  }

  private Result<Done> finishTask(TopicCommand.FinishReplicaTask finish) {
    DiskProgress progress = finish.progress();
    if (progress != null && finish.task() instanceof CompleteCopy) {
      if (!holders.of(finish.replica()).admits(progress.tenure())) {
        return STALE_COMMAND;
      }
      holders.noteCompleted(finish.replica(), progress.flushed());
    }
    replicaTasks.finish(finish.replica(), finish.task());
    return APPLIED;
  }

  /** An empty segment is not recorded. Its copies are deleted, unless they may have tails. */
  private void recordSealed(Topic topic, ActiveRange range, CopySummary summary) {
    if (summary.end() > range.segment().start()) {
      var kept =
          SealedSegment.undated(
              range.segment(),
              summary.end(),
              summary.bytes(),
              summary.lastTimestampMillis(),
              range.replicas());
      topic.sealedSegments().add(kept);
      replicaTasks.addForReplicas(kept, kept.completeCopy());
    } else {
      range.replicas().stream()
          .filter(replica -> !tails.isHeldBy(replica, range.id()))
          .forEach(replica -> replicaTasks.add(replica, new DeleteCopy(range.id(), 0)));
    }
  }

  private Result<Done> forgetDisk(DiskId disk) {
    replicaTasks.forget(disk);
    holders.forget(disk);
    return APPLIED;
  }

  private void add(Topic topic) {
    byName.put(topic.name(), topic);
    byId.put(topic.id(), topic);
  }

  private Result<Done> expire(TopicCommand.Expire expire) {
    Topic topic = find(expire.topic());
    if (topic == null
        || topic.isRetentionPaused()
        || !topic.settings().equals(expire.settings())
        || topic.boundaries().size() != expire.boundaries()) {
      return STALE_COMMAND;
    }
    Floor floor =
        expire.unread().stream().map(Floor::over).reduce(Floor.exactly(expire.floor()), Floor::max);
    List<SealedSegment> gone = topic.expire(expire.segments(), floor);
    if (!expire.unread().isEmpty()) {
      topic.noteLayoutChange(++layoutVersion, false); // It has a new shared floor.
    }
    long lowest = topic.lowestNumber();
    Map<DiskId, Long> lowestKept = new HashMap<>();
    for (SealedSegment old : gone) {
      for (DiskId replica : old.replicas()) {
        if (tails.isHeldBy(replica, old.id())) {
          replicaTasks.cancel(replica, old.id());
        } else {
          replicaTasks.deleteExpired(
              replica,
              old.id(),
              lowestKept.computeIfAbsent(
                  replica, disk -> Math.min(lowest, tails.lowestNumber(disk, topic.id()))));
        }
      }
    }
    return APPLIED;
  }

  /** A segment that has been sealed since the report was checked may have lost its records. */
  private Result<Done> mark(TopicRequest.MarkStored report, Map<SegmentId, Long> ends) {
    for (Map.Entry<SegmentId, Long> end : ends.entrySet()) {
      Topic topic = find(end.getKey().topic());
      if (topic == null || topic.rangeOf(end.getKey()).isEmpty()) {
        return Result.refused(
            ErrorCode.UNAVAILABLE, "A segment was sealed while its producer reported.");
      }
      topic.producers().noteReported(end.getKey().number(), end.getValue());
    }
    return producers.mark(report);
  }

  private Result<Done> trim(TopicCommand.Trim trim) {
    SealedSegment whole = sealed(trim.segment());
    if (whole == null || trim.start() <= whole.segment().start() || trim.start() >= whole.end()) {
      return STALE_COMMAND;
    }
    return expire(trim.expiry())
        .then(
            floorRaised -> {
              editor.trim(whole.trimmedTo(trim.start()).withBytes(trim.bytes()));
              return APPLIED;
            });
  }

  private static boolean areExactly(
      List<ActiveRange> ranges, List<SegmentId> segments, @Nullable SealPlan sealing) {
    return ranges.stream().map(ActiveRange::id).toList().equals(segments)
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

  /**
   * One side of a vnode's split: the chosen topics, which are shared and not copied. The counters
   * go to both sides, so that they keep rising for every name.
   *
   * @param withDeleted whether this side takes the replica tasks of deleted topics, which have no
   *     name
   */
  public TopicStateMachine select(Predicate<TopicName> chosen, boolean withDeleted) {
    TopicStateMachine side = new TopicStateMachine(packing);
    side.layoutVersion = layoutVersion;
    side.deleted = deleted;
    side.counterFloor = counterFloor;
    side.clock = clock;
    holders.forEach(side.holders::put);
    producers.copyTo(side.producers, chosen);
    all().stream().filter(topic -> chosen.test(topic.name())).forEach(side::add);
    tails.all().filter(tail -> chosen.test(topicOf(tail))).forEach(side.tails::put);
    for (DiskId replica : replicaTasks.replicasWithTasks()) {
      replicaTasks.tasksOf(replica).stream()
          .filter(
              task ->
                  find(task.id().topic()) == null
                      ? withDeleted
                      : side.find(task.id().topic()) != null)
          .forEach(task -> side.replicaTasks.add(replica, task));
    }
    return side;
  }

  public void save(Consumer<TopicSnapshotItem> out) {
    out.accept(new TopicSnapshotItem.Counters(layoutVersion, deleted, counterFloor));
    out.accept(new TopicSnapshotItem.Clock(clock));
    byName.values().forEach(topic -> topic.save(out));
    producers.save(out);
    replicaTasks.save(out);
    holders.forEach((disk, holder) -> out.accept(new TopicSnapshotItem.CopyHolder(disk, holder)));
    tails.all().forEach(tail -> out.accept(new TopicSnapshotItem.Tail(tail)));
  }

  /** Restores, in order, the items that {@link #save} wrote. */
  public void restore(TopicSnapshotItem item) {
    switch (item) {
      case TopicSnapshotItem.Counters counters -> {
        layoutVersion = counters.layoutVersion();
        deleted = counters.deleted();
        counterFloor = counters.floor();
      }
      case TopicSnapshotItem.Clock(var saved) -> clock = saved;
      case TopicSnapshotItem.TopicHeader topicHeader -> add(new Topic(topicHeader, packing));
      case TopicSnapshotItem.Active active -> lastRestored().put(active.range());
      case TopicSnapshotItem.Producers(ProducerTable.Saved table) ->
          lastRestored().producers().restore(table);
      case TopicSnapshotItem.ProducersOfDeleted(var topic, var table) ->
          producers.keep(topic, table);
      case TopicSnapshotItem.SealedPage(Bytes page) ->
          lastRestored().sealedSegments().restorePage(page);
      case TopicSnapshotItem.RecentlySealed(Bytes page) ->
          lastRestored().sealedSegments().restoreRecent(page);
      case TopicSnapshotItem.Lost(Gap gap) -> lastRestored().gaps().add(gap);
      case TopicSnapshotItem.PossiblyLost(var gap) -> lastRestored().gaps().add(gap);
      case TopicSnapshotItem.GroupSkip(var group, var floor) ->
          lastRestored().gaps().skips().put(group, floor);
      case TopicSnapshotItem.FloorWithoutGaps(var floor) ->
          lastRestored().gaps().skips().restore(floor);
      case TopicSnapshotItem.InexactFloor(var floor) -> lastRestored().restore(floor);
      case TopicSnapshotItem.Skipped(var skip) -> lastRestored().skipped().add(skip);
      case TopicSnapshotItem.Unnumbered(var skip) -> lastRestored().skippedNumbers().add(skip);
      case TopicSnapshotItem.RetentionPaused() -> lastRestored().pauseRetention();
      case TopicSnapshotItem.MustBeDeleted() -> lastRestored().markForDeletion();
      case TopicSnapshotItem.Owned(String owner) -> lastRestored().chargeTo(owner);
      case TopicSnapshotItem.Tail(PossibleTail tail) -> tails.put(tail);
      case TopicSnapshotItem.CopyHolder(var disk, var holder) -> holders.put(disk, holder);
      case TopicSnapshotItem.InDoubtBelow(long number) -> lastRestored().doubtBelow(number);
      case TopicSnapshotItem.PendingTask pendingTask ->
          replicaTasks.add(pendingTask.replica(), pendingTask.task());
    }
  }

  private Topic lastRestored() {
    return byName.sequencedValues().getLast();
  }
}
