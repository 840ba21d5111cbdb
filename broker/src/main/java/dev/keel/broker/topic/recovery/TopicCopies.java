package dev.keel.broker.topic.recovery;

import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RecoveryFence;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.protocol.topic.TailMark;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.DataRequest.FenceTopic;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that the serving brokers have of one topic. It sums them up as they arrive, since a walk over
 * a long history would stall the loop.
 */
final class TopicCopies {
  private static final Comparator<SegmentDescriptor> BY_SETTINGS =
      Comparator.comparingLong((SegmentDescriptor each) -> each.term().value())
          .thenComparingLong(SegmentDescriptor::settingsVersion);

  private final TopicId topic;
  private final Set<DiskId> asked;
  private final List<DiskId> absent;
  private final SurvivorHistory survivor;
  private final NavigableMap<Long, SegmentCopies> segments = new TreeMap<>();

  private final Map<Long, SegmentCopies> takenBack = new TreeMap<>();
  private final Set<Long> deleted = new HashSet<>();
  private final Map<KeyRange, SegmentCopies> lastByKeys = new LinkedHashMap<>();
  private final Set<DiskId> holders = new LinkedHashSet<>();
  private final Set<PossibleGap> possibleGaps = new LinkedHashSet<>();
  private final Set<Long> sealedWithoutNames = new HashSet<>();
  private @Nullable SegmentDescriptor withLatestSettings;
  private long layoutVersion;
  private long highestPosition;
  private long lastTimestampMillis;
  private long lowestKept;
  private @Nullable Term deletedIn;
  private Term lastOpenedIn = Term.NONE;

  /** The {@code absent} disks are lost, but may yet return with copies. */
  TopicCopies(TopicId topic, Set<DiskId> asked, List<DiskId> absent, SurvivorHistory survivor) {
    this.topic = topic;
    this.asked = asked;
    this.absent = absent;
    this.survivor = survivor;
  }

  void add(DiskId holder, FenceTopic.Copies page) {
    for (FenceTopic.Copy copy : page.copies()) {
      Segment segment = copy.descriptor().segment();
      if (page.unaudited() && !survivor.has(segment.id())) {
        // Its records may have been given up, and republished from another copy. Its holder's audit
        // lists them as an orphaned tail.
        highestPosition = Math.max(highestPosition, Math.max(segment.start(), copy.held()));
      } else {
        add(holder, copy, !page.unaudited());
      }
    }
    deleted.addAll(page.deleted());
    Term deletion = DeleteCopy.termOfDeletion(page.lowestKept());
    if (deletion == null) {
      lowestKept = Math.max(lowestKept, page.lowestKept());
    } else if (deletedIn == null || deletion.isAfter(deletedIn)) {
      deletedIn = deletion;
    }
  }

  private void add(DiskId holder, FenceTopic.Copy copy, boolean audited) {
    SegmentDescriptor descriptor = copy.descriptor();
    Segment segment = descriptor.segment();
    if (copy.held() > 0) {
      holders.add(holder);
    }
    TailMark tail = descriptor.tail();
    if (survivor.excludes(descriptor)
        || (tail != null && tail.neverOpened() && !survivor.has(segment.id()))) {

      takenBack
          .computeIfAbsent(segment.id().number(), unused -> new SegmentCopies(descriptor))
          .add(holder, copy, audited);
      // It stays an orphaned tail, whose positions readers have seen.
      highestPosition = Math.max(highestPosition, Math.max(segment.start(), copy.held()));
      return;
    }
    SegmentCopies found =
        segments.computeIfAbsent(segment.id().number(), unused -> new SegmentCopies(descriptor));
    found.add(holder, copy, audited);

    if (descriptor.openedIn().isAfter(lastOpenedIn)) {
      lastOpenedIn = descriptor.openedIn();
    }
    lastByKeys.merge(segment.keys(), found, (a, b) -> a.number() > b.number() ? a : b);
    if (!descriptor.hasNames()) {
      descriptor.predecessors().forEach(before -> sealedWithoutNames.add(before.number()));
    }
    possibleGaps.addAll(descriptor.possibleGaps());
    if (!survivor.isLaterThan(descriptor)
        && (withLatestSettings == null
            || BY_SETTINGS.compare(descriptor, withLatestSettings) > 0)) {
      withLatestSettings = descriptor;
    }
    layoutVersion = Math.max(layoutVersion, descriptor.layoutVersion());
    highestPosition = Math.max(highestPosition, found.endOn(1));
    lastTimestampMillis = Math.max(lastTimestampMillis, found.lastTimestampMillis());
  }

  TopicId topic() {
    return topic;
  }

  /** By number. */
  NavigableMap<Long, SegmentCopies> segments() {
    return segments;
  }

  /** The segments that the live history is known not to have. They are in no other answer. */
  Collection<SegmentCopies> takenBack() {
    return takenBack.values();
  }

  Collection<SegmentCopies> latestFirst() {
    return segments.descendingMap().values();
  }

  boolean wasAsked(DiskId disk) {
    return asked.contains(disk);
  }

  /** Whether a revival may have cut this segment, unknown to the survivor. */
  boolean mayHaveBeenCut(SealedSegment sealed) {
    return survivor.mayHaveMissedLossOf(sealed.replicas());
  }

  List<DiskId> absent() {
    return absent;
  }

  /**
   * A broker deletes only on a committed entry, so the word of one is enough. But an operator may
   * since have given that entry up. So a segment with records is kept if a loss may have been
   * accepted since, or no copy shows the segments that the expiry left. Retention deletes it again
   * if it is due.
   */
  boolean wasDeleted(long segment) {
    SegmentCopies found = segments.get(segment);
    boolean hasRecords = found != null && found.hasRecords();
    return (segment < lowestKept || deleted.contains(segment))
        && !(hasRecords
            && (mayPrecedeALoss(Math.max(segment, lowestKept)) || segments.lastKey() < lowestKept));
  }

  private boolean mayPrecedeALoss(long number) {
    return !possibleGaps.isEmpty()
        || !takenBack.isEmpty()
        || RecoveryFence.hasJumped(number, Math.max(segments.lastKey(), survivor.nextNumber()));
  }

  /** Not if the topic went on in a later term: an operator has given the deletion up. */
  boolean wasTopicDeleted() {
    return deletedIn != null && !lastOpenedIn.isAfter(deletedIn) && !survivor.outlived(deletedIn);
  }

  /** Of two topics of one name, one that was given up has the earlier. */
  Term lastOpenedIn() {
    return lastOpenedIn;
  }

  List<DiskId> holders() {
    return List.copyOf(holders);
  }

  /** The last segment of each range that the topic has ever had. */
  Collection<SegmentCopies> lastOfEachRange() {
    return lastByKeys.values();
  }

  /** The next segment that shares any key with this one. */
  @Nullable SegmentCopies firstAfter(SegmentCopies found) {
    Segment segment = found.segment();
    long number = segment.id().number();
    Predicate<SegmentCopies> follows =
        later -> later.number() > number && later.segment().keys().overlaps(segment.keys());
    if (lastOfEachRange().stream().anyMatch(follows)) {
      for (SegmentCopies later : segments.tailMap(number, false).values()) {
        if (follows.test(later)) {
          return later;
        }
      }
    }
    return null;
  }

  /** Those of earlier revivals and recoveries. */
  Set<PossibleGap> possibleGaps() {
    return possibleGaps;
  }

  long highestPosition() {
    return highestPosition;
  }

  long lastTimestampMillis() {
    return lastTimestampMillis;
  }

  /** The segments after whose seal the topic knew no producer by name. */
  Set<Long> sealedWithoutNames() {
    return sealedWithoutNames;
  }

  /**
   * Of two namesakes in one history, the later has the higher. It is zero if nothing describes
   * this.
   */
  long layoutVersion() {
    return layoutVersion;
  }

  /** The latest, of those that the copies and the survivor have. */
  TopicSettings settings(Optional<Topic> known) {
    long knownVersion = known.map(Topic::settingsVersion).orElse(0L);
    Term knownTerm = known.map(Topic::term).orElse(Term.NONE);
    return Optional.ofNullable(withLatestSettings)
        .filter(
            latest -> latest.settingsVersion() >= knownVersion || latest.term().isAfter(knownTerm))
        .map(SegmentDescriptor::settings)
        .orElseGet(() -> known.orElseThrow().settings());
  }
}
