package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one topic: its active ranges, which always tile the key space, and its
 * sealed segments.
 */
public final class Topic {
  private static final int MAX_BOUNDARIES = 4 * TopicSettings.MAX_RANGES;

  /**
   * After lost entries, this part of the spare numbers is skipped: more than 64 new leaders skip.
   */
  private static final int PARTS_TO_SKIP_ONE = 64;

  private final TopicName name;
  private final TopicId id;
  private final NavigableMap<Long, ActiveRange> ranges = new TreeMap<>();
  private final SealedSegmentIndex sealedSegments;
  private final ProducerTable producers = new ProducerTable();
  private final NavigableSet<Long> boundaries;
  private final Gaps gaps = new Gaps(this::nextStarts);
  private final SkippedPositions skipped = new SkippedPositions();
  private final SkippedSegmentNumbers skippedNumbers = new SkippedSegmentNumbers();
  private final List<SharedFloor> sharedFloors;
  private TopicSettings settings;
  private long settingsVersion;
  private Term term;
  private long layoutVersion;
  private long nextNumber;
  private Floor floor;
  private long splits;
  private long inDoubtBelow;
  private boolean mustBeDeleted;
  private boolean retentionPaused;
  private @Nullable String owner;

  Topic(TopicSnapshotItem.TopicHeader topicHeader, MetadataSettings packing) {
    this.name = topicHeader.name();
    this.id = topicHeader.id();
    this.sealedSegments = new SealedSegmentIndex(id, packing);
    this.settings = topicHeader.settings();
    this.settingsVersion = topicHeader.settingsVersion();
    this.layoutVersion = topicHeader.layoutVersion();
    this.nextNumber = topicHeader.nextNumber();
    this.floor = Floor.exactly(topicHeader.floor());
    this.boundaries = new TreeSet<>(topicHeader.boundaries());
    this.sharedFloors = new ArrayList<>(topicHeader.sharedFloors());
    this.splits = topicHeader.splits();
    this.term = topicHeader.term();
  }

  public TopicName name() {
    return name;
  }

  public TopicId id() {
    return id;
  }

  /** Whose share of the vnode it takes. */
  public @Nullable String owner() {
    return owner;
  }

  void chargeTo(@Nullable String maker) {
    owner = maker;
  }

  public TopicSettings settings() {
    return settings;
  }

  public long settingsVersion() {
    return settingsVersion;
  }

  /** Whether retention deletes nothing, since a recovery may have brought back an old one. */
  public boolean isRetentionPaused() {
    return retentionPaused;
  }

  void pauseRetention() {
    retentionPaused = keepsALimit(settings);
  }

  void resumeRetention() {
    retentionPaused = false;
  }

  /** That of the last entry which changed its settings or opened a segment. */
  public Term term() {
    return term;
  }

  /** For each slice between two {@link #boundaries}, a position after its last deleted record. */
  public StepFunction floor() {
    return floor.positions();
  }

  void restore(Floor saved) {
    floor = saved;
  }

  /** The key hashes at which any range has ever begun, so those at which a cursor may step. */
  public NavigableSet<Long> boundaries() {
    return Collections.unmodifiableNavigableSet(boundaries);
  }

  /**
   * The floor needs a step at every boundary, so their number is limited. Beyond the limit a range
   * splits only where one has before, or if the topic could not be cut evenly without it.
   */
  public boolean canSplit(KeyRange range) {
    return range.width() > 1
        && (boundaries.size() < MAX_BOUNDARIES
            || range.width() > KeyRange.SPACE / TopicSettings.MAX_RANGES
            || boundaries.contains(range.halves().getLast().from()));
  }

  public SealedSegmentIndex sealedSegments() {
    return sealedSegments;
  }

  public ProducerTable producers() {
    return producers;
  }

  public Gaps gaps() {
    return gaps;
  }

  SkippedPositions skipped() {
    return skipped;
  }

  SkippedSegmentNumbers skippedNumbers() {
    return skippedNumbers;
  }

  /** Whether a cursor is where no reader has been, but one of another history may have. */
  public boolean isOfAnotherHistory(StepFunction cursor) {
    if (skipped.isEmpty()) {
      return false;
    }
    // A producer asks for the tail, which is beyond every limit.
    return skipped.includeAnyOf(cursor)
        || (cursor.lowest() != SegmentLocation.TAIL
            && ranges.values().stream()
                .anyMatch(
                    range ->
                        KeySet.of(range.keys()).select(cursor).highest()
                            > range.segment().positionLimit()));
  }

  /** Whether records were given up in order to delete it, so that every leader must go on. */
  public boolean mustBeDeleted() {
    return mustBeDeleted;
  }

  void markForDeletion() {
    mustBeDeleted = true;
  }

  /** Moves a cursor over what retention has deleted, and over the gaps that it has reached. */
  public StepFunction skipMissing(StepFunction cursor) {
    StepFunction from = cursor.raisedTo(floor());
    return from.max(gaps.endsReachedBy(from));
  }

  private StepFunction nextStarts(StepFunction cursor) {
    StepFunction.Builder starts = new StepFunction.Builder();
    for (NextSegmentSearch.Found found : sealedSegments.next(cursor)) {
      SealedSegment next = found.next();
      if (next != null) {
        starts.add(found.from(), found.to(), next.segment().start());
        continue;
      }
      for (ActiveRange range : rangesOver(found.from(), found.to())) {
        starts.add(
            Math.max(found.from(), range.keys().from()),
            Math.min(found.to(), range.keys().to()),
            range.segment().start());
      }
    }
    return starts.build();
  }

  public Collection<ActiveRange> ranges() {
    return Collections.unmodifiableCollection(ranges.values());
  }

  public ActiveRange rangeAt(long hash) {
    return requireNonNull(ranges.floorEntry(hash)).getValue();
  }

  /** The ranges that share any key with the hashes from {@code from} up to {@code to}. */
  public List<ActiveRange> rangesOver(long from, long to) {
    return List.copyOf(ranges.subMap(rangeAt(from).keys().from(), to).values());
  }

  public Optional<ActiveRange> rangeOf(SegmentId segment) {
    return ranges.values().stream().filter(range -> range.id().equals(segment)).findFirst();
  }

  public SegmentDescriptor descriptorOf(ActiveRange range) {
    return new SegmentDescriptor(
        name,
        settings,
        settingsVersion,
        range.layoutVersion(),
        range.segment(),
        range.predecessors(),
        producers().hasNames(),
        gaps.possibleBefore(range),
        0,
        term,
        range.openedIn(),
        null);
  }

  public boolean hasOfflineRange(ClusterMap map) {
    return ranges.values().stream().anyMatch(range -> range.isOffline(map));
  }

  public TopicLayout layout() {
    return new TopicLayout(
        name,
        id,
        layoutVersion,
        ranges.values().stream().map(ActiveRange::keys).toList(),
        Stream.of(sharedFloors, floor.unread(), gaps.lastOfEachRange())
            .flatMap(List::stream)
            .filter(shared -> !rangeAt(shared.keys().from()).keys().contains(shared.keys()))
            .toList());
  }

  public TopicDescription describe(ClusterMap map, List<OfflineRange> lostSegments) {
    List<Segment> active = ranges.values().stream().map(ActiveRange::segment).toList();
    List<OfflineRange> offline =
        ranges.values().stream()
            .filter(range -> range.isOffline(map))
            .map(range -> new OfflineRange(range.id(), range.keys(), range.survivors(map)))
            .toList();
    return new TopicDescription(
        name,
        id,
        settings,
        settingsVersion,
        layoutVersion,
        active,
        sealedSegments.count(),
        sealedSegments.bytes(),
        splits,
        Stream.concat(offline.stream(), lostSegments.stream()).toList(),
        retentionPaused);
  }

  /**
   * The next segment for each key of {@code from}; or a refusal, if records ahead of it are gone.
   */
  public Result<List<SegmentLocation>> locations(StepFunction from) {
    return locations(from, null);
  }

  /** The same for a member, who passes what an operator has skipped for its group. */
  public Result<List<SegmentLocation>> locations(StepFunction from, @Nullable GroupName group) {
    Failure refusal =
        isOfAnotherHistory(from)
            ? DecodedCursor.TAKEN_BACK
            : gaps.refusalOf(name, floor, from, group);
    return refusal == null
        ? Result.ok(NextLocations.of(this, from))
        : mustBeDeleted // Its deletion has made the gap.
            ? Result.refused(ErrorCode.UNAVAILABLE, "The topic is being deleted.")
            : Result.failed(refusal);
  }

  Result<Done> skipFor(GroupName group) {
    gaps.skips().add(group, floor);
    return Result.ok(Done.DONE);
  }

  /** The heap that its groups' skips take. */
  public long skipBytes() {
    return gaps.skips().bytes();
  }

  public long bytesToSkipFor(GroupName group) {
    return GroupSkips.bytesOf(group, floor());
  }

  void alter(TopicSettings changed, Term now) {
    term = now;
    retentionPaused &= keepsALimit(changed);
    settings = changed;
    settingsVersion++;
  }

  /** A limit that a change leaves as it is has not been chosen again. */
  private boolean keepsALimit(TopicSettings changed) {
    long millis = changed.retentionMillis();
    long bytes = changed.retentionBytes();
    return (millis != TopicSettings.UNLIMITED && millis == settings.retentionMillis())
        || (bytes != TopicSettings.UNLIMITED && bytes == settings.retentionBytes());
  }

  void put(ActiveRange range) {
    ranges.put(range.keys().from(), range);
  }

  /** Replaces whatever ranges lie within the plan's keys by its successors. */
  void open(
      SealPlan plan,
      List<Placement> placements,
      long start,
      long notBeforeMillis,
      Collection<Predecessor> predecessors,
      Term now) {
    term = now;
    Map<Long, ActiveRange> ending = ranges.subMap(plan.keys().from(), plan.keys().to());
    boolean isRoll = ending.size() == plan.successors().size();
    long version = isRoll ? rangeAt(plan.keys().from()).layoutVersion() : layoutVersion;
    for (ActiveRange range : ending.values()) {
      // Up to the limit, a cursor may have read records of that segment which a restore took back.
      // It is before every later record, and stays valid.
      long limit = range.segment().positionLimit();
      if (limit < start) {
        skipped.add(new SkippedPositions.Skip(range.keys(), limit, start));
      }
    }
    ending.clear();
    for (int i = 0; i < plan.successors().size(); i++) {
      KeyRange keys = plan.successors().get(i);
      if (boundaries.add(keys.from()) && floor().at(keys.from()) > 0) {
        sharedFloors.add(new SharedFloor(plan.keys(), floor().at(keys.from())));
      }
      Segment segment =
          new Segment(new SegmentId(id, nextNumber++), keys, start, placements.get(i));
      List<Predecessor> own =
          predecessors.stream().filter(before -> before.keys().overlaps(keys)).toList();
      put(new ActiveRange(segment, version, notBeforeMillis, List.of(), null, false, own, now));
    }
  }

  void addBoundariesOf(KeyRange keys) {
    boundaries.add(keys.from());
    boundaries.add(keys.to() % KeyRange.SPACE);
  }

  /** Ends a recovery. No number or version below {@code counterFloor} is used again. */
  void reopen(RecoveryStep.Reopen step, long version, long counterFloor, Term now) {
    nextNumber = Math.max(nextNumber, counterFloor);
    settingsVersion = Math.max(settingsVersion, counterFloor);
    layoutVersion = version;
    // Only lost replicas may have heard of a longer one, or a rollback may have taken this back.
    pauseRetention();
    // The seals that opened them may never have been committed.
    ranges.values().forEach(range -> skipped.dropEndingAt(range.segment().start()));
    ranges.clear();
    step.ranges().forEach(this::addBoundariesOf);
    for (PossibleGap gap : step.possibleGaps()) {
      addBoundariesOf(gap.keys());
      gaps.add(gap);
    }
    open(
        new SealPlan(KeyRange.ALL, step.ranges()),
        step.placements(),
        step.start(),
        step.notBeforeMillis(),
        step.predecessors(),
        now);
  }

  long layoutVersion() {
    return layoutVersion;
  }

  void noteLayoutChange(long version, boolean split) {
    splits += split ? 1 : 0;
    layoutVersion = version;
  }

  /** Returns the segments that were still there. */
  List<SealedSegment> expire(List<SegmentId> segments, Floor raised) {
    List<SealedSegment> gone = new ArrayList<>();
    sealedSegments.edit(
        segments,
        old -> {
          gone.add(old);
          return Optional.empty();
        });
    floor = gaps.expireWith(gone, floor.max(raised));
    gaps.skips().expire(raised);
    skipped.dropBelow(floor());
    gone.forEach(segment -> skippedNumbers.dropBelow(segment.id().number()));
    return gone;
  }

  public boolean hasEverOpened(SegmentId segment) {
    return segment.number() < nextNumber && !skippedNumbers.include(segment.number());
  }

  /** Whether an active segment may have been sealed, by entries that the vnode has since lost. */
  public boolean mayHaveLostSuccessorsOf(ActiveRange range) {
    return range.id().number() < inDoubtBelow;
  }

  void doubtBelow(long number) {
    inDoubtBelow = number;
  }

  void skipCountersBy(long jump) {
    settingsVersion += jump;
    doubtBelow(nextNumber);
    skipNumbersBelow(nextNumber + numbersToSpare() / PARTS_TO_SKIP_ONE);
  }

  /**
   * Skips use half of the numbers between two recoveries, so segments can never run out of them.
   */
  public long numbersToSpare() {
    return RecoveryFence.COUNTER_SPAN / 2 - nextNumber % RecoveryFence.COUNTER_SPAN;
  }

  public long nextNumber() {
    return nextNumber;
  }

  void skipNumbersBelow(long lowest) {
    if (nextNumber < lowest) {
      skippedNumbers.add(new SkippedSegmentNumbers.Skip(nextNumber, lowest));
      nextNumber = lowest;
    }
  }

  /** The lowest number among the segments that the topic still has, or another history may. */
  long lowestNumber() {
    return ranges.values().stream()
        .mapToLong(range -> range.id().number())
        .reduce(Math.min(sealedSegments.lowestNumber(), skippedNumbers.lowest()), Math::min);
  }

  /** Every disk that keeps one of its segments. */
  Stream<DiskId> disks() {
    return Stream.concat(
            sealedSegments.disks(),
            ranges.values().stream().flatMap(range -> range.replicas().stream()))
        .distinct();
  }

  void save(Consumer<TopicSnapshotItem> out) {
    out.accept(
        new TopicSnapshotItem.TopicHeader(
            name,
            id,
            settings,
            settingsVersion,
            layoutVersion,
            nextNumber,
            floor(),
            List.copyOf(boundaries),
            splits,
            List.copyOf(sharedFloors),
            term));
    ranges.values().forEach(range -> out.accept(new TopicSnapshotItem.Active(range)));
    out.accept(new TopicSnapshotItem.Producers(producers.save()));
    if (owner != null) {
      out.accept(new TopicSnapshotItem.Owned(owner));
    }
    sealedSegments.save(out);
    gaps.all().forEach(gap -> out.accept(new TopicSnapshotItem.Lost(gap)));
    gaps.possible().forEach(gap -> out.accept(new TopicSnapshotItem.PossiblyLost(gap)));
    gaps.skips().save(out);
    if (!floor.isExact()) {
      out.accept(new TopicSnapshotItem.InexactFloor(floor));
    }
    skipped.forEach(skip -> out.accept(new TopicSnapshotItem.Skipped(skip)));
    skippedNumbers.forEach(skip -> out.accept(new TopicSnapshotItem.Unnumbered(skip)));
    if (inDoubtBelow > 0) {
      out.accept(new TopicSnapshotItem.InDoubtBelow(inDoubtBelow));
    }
    if (retentionPaused) {
      out.accept(new TopicSnapshotItem.RetentionPaused());
    }
    if (mustBeDeleted) {
      out.accept(new TopicSnapshotItem.MustBeDeleted());
    }
  }
}
