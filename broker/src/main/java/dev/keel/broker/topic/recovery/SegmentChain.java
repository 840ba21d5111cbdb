package dev.keel.broker.topic.recovery;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.state.Gap;
import dev.keel.broker.topic.state.PossibleTail;
import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.SegmentPage;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles what a survivor knows of a topic with the topic's copies. It is pure.
 *
 * <p>The survivor may lack committed entries, and its last ones may never have been committed. A
 * descriptor holds only what was committed, so it prevails. A segment ends:
 *
 * <ul>
 *   <li>where a later one says that it does. If no copy reaches so far, the rest is a gap. So is
 *       what an audit has marked on every copy that has it, if the survivor lacks its seal;
 *   <li>at its start, if a later one passes over it ({@link Lineage});
 *   <li>no further than an audit has marked, if the survivor lacks its seal;
 *   <li>as far as it cannot be a failed writer's tail, if its successor has no copy left. A tail's
 *       records may have been sent again, and readers have passed them;
 *   <li>at its longest copy, if nothing follows it. That has every acknowledged record that
 *       survives.
 * </ul>
 *
 * <p>What a copy has beyond that end is kept as a possible tail.
 */
final class SegmentChain {
  private final Topic topic;
  private final TopicCopies copies;
  private final Map<Long, SealedSegment> known = new HashMap<>();

  private final Lineage lineage = new Lineage();

  /** The keys of every segment that anything mentions, by number. */
  private final NavigableMap<Long, KeyRange> keys = new TreeMap<>();

  private final List<List<Finding>> findings = new ArrayList<>();
  private final SealOrder<List<Finding>> sealOrder = new SealOrder<>(this::addFindings);
  private final NavigableMap<Long, Predecessor> last = new TreeMap<>();
  private KeySet withRecords = KeySet.NONE;

  /** A segment that a known one follows had been committed as the survivor has it. */
  private final Set<Long> followedByKnown = new HashSet<>();

  private KeySet laterKnown = KeySet.NONE;

  /** Each walks over the topic's history, and begins once the one before it has ended. */
  private final Deque<Supplier<Iterator<Runnable>>> passes = new ArrayDeque<>();

  private Iterator<Runnable> steps = Collections.emptyIterator();

  SegmentChain(Topic topic, TopicCopies copies) {
    this.topic = topic;
    this.copies = copies;

    topic
        .ranges()
        .forEach(
            range -> range.predecessors().forEach(before -> last.put(before.number(), before)));
    List<SegmentPage> pages = topic.sealedSegments().pages().toList();
    pages.forEach(page -> addPass(page::segments, this::noteKnown));
    addPass(copies::latestFirst, lineage::visit);
    addPass(copies.segments()::values, this::noteFound);
    addPass(keys::descendingKeySet, this::noteIfFollowed);
    addPass(keys::keySet, this::chain);
    addPass(() -> List.of(KeyRange.ALL), sealOrder::seal);
    addPass(copies::takenBack, found -> addFindings(asTails(found)));
  }

  /**
   * Works on for so many segments, since a long history would stall the loop until its vnode had
   * another leader.
   *
   * @return whether it has finished, and can be asked for its results
   */
  boolean advance(int segments) {
    for (int left = segments; left > 0; ) {
      if (steps.hasNext()) {
        steps.next().run();
        left--;
      } else if (passes.isEmpty()) {
        return true;
      } else {
        steps = passes.removeFirst().get();
      }
    }
    return false;
  }

  /** Those of each segment, in {@link SealOrder}. One segment's must be applied together. */
  List<List<Finding>> findings() {
    return findings;
  }

  /** What the next segments follow. */
  List<Predecessor> predecessors() {
    return List.copyOf(last.values());
  }

  /** The highest position that anything mentions. */
  long highestPosition() {
    return topic.ranges().stream()
        .map(range -> range.segment().start())
        .reduce(copies.highestPosition(), Math::max);
  }

  private <T> void addPass(Supplier<Collection<T>> items, Consumer<T> step) {
    passes.add(
        () -> items.get().stream().<Runnable>map(item -> () -> step.accept(item)).iterator());
  }

  private void noteKnown(SealedSegment sealed) {
    known.put(sealed.id().number(), sealed);
    keys.put(sealed.id().number(), sealed.segment().keys());
  }

  private void noteFound(SegmentCopies found) {
    Segment segment = found.segment();
    keys.put(segment.id().number(), segment.keys());
    for (Predecessor before : found.descriptor().predecessors()) {
      if (lineage.wordOn(before.number()) != null) {
        keys.put(before.number(), before.keys());
      }
    }
  }

  /** From the latest segment back. */
  private void noteIfFollowed(long number) {
    KeyRange own = requireNonNull(keys.get(number));
    if (overlap(laterKnown, own)) {
      followedByKnown.add(number);
    }
    if (known.containsKey(number)) {
      laterKnown = laterKnown.plus(KeySet.of(own));
    }
  }

  private void chain(long number) {
    List<Finding> result = new ArrayList<>(examine(number, followedByKnown.contains(number)));
    SegmentCopies found = copies.segments().get(number);
    SealedSegment sealed = known.get(number);
    if (found != null
        && found.keptFrom() > (sealed == null ? found.segment() : sealed.segment()).start()) {
      result.add(new Finding.Trimmed(idOf(number), found.keptFrom()));
    }
    sealOrder.begin(requireNonNull(keys.get(number)), result);
  }

  private static List<Finding> asTails(SegmentCopies found) {
    long start = found.segment().start();
    return tails(found.segment().id(), start, found.reachingBeyond(start));
  }

  /** The word of its deletion may be of a history that an operator gave up. */
  private static List<Finding> leftOfDeleted(@Nullable SegmentCopies found) {
    if (found == null) {
      return List.of();
    }
    long from = found.tailFrom() < Long.MAX_VALUE ? found.tailFrom() : found.segment().start();
    return tails(found.segment().id(), from, found.reachingBeyond(from));
  }

  private void addFindings(List<Finding> found) {
    if (!found.isEmpty()) {
      findings.add(found);
    }
  }

  private List<Finding> examine(long number, boolean followed) {
    SegmentCopies found = copies.segments().get(number);
    SealedSegment sealed = known.get(number);
    Predecessor word = lineage.wordOn(number);
    boolean settled = followed || topic.gaps().of(idOf(number)) != null;
    Predecessor extent = word != null ? word : sealed != null ? extentOf(sealed) : null;
    if (sealed == null && followed && found != null && !topic.hasEverOpened(idOf(number))) {
      // It is of another history than the survivor's.
      return asTails(found);
    } else if (sealed == null
        && (settled
            || isBelowFloor(
                extent != null ? extent : extentOf(requireNonNull(found).segment(), 0, 0)))) {
      return List.of();
    } else if (extent == null && copies.wasDeleted(number)) {
      return leftOfDeleted(found);
    } else if (extent != null
        && copies.wasDeleted(number)
        && !overlap(withRecords, extent.keys())) {
      follow(extent);
      return Stream.concat(Stream.of(new Finding.Expired(extent)), leftOfDeleted(found).stream())
          .toList();
    } else if (sealed != null && (settled || found == null)) {
      return relocate(sealed, found);
    } else if (found == null) {
      return missing(requireNonNull(word), requireNonNull(word).start());
    }
    return seal(found, sealed, word);
  }

  private List<Finding> seal(
      SegmentCopies found, @Nullable SealedSegment sealed, @Nullable Predecessor word) {
    Segment segment = found.segment();
    long marked = sealed == null ? found.tailFrom() : Long.MAX_VALUE;
    long agreed = word != null ? word.end() : Math.min(marked, endOfUnnamed(found, sealed));
    // A successor's word includes any gap, whose records may have been republished since.
    long end = Math.min(agreed, sealed == null ? found.unmarkedEnd() : found.endOn(1));
    List<Finding> result = new ArrayList<>();
    last.remove(segment.id().number());
    if (sealed != null && agreed == sealed.end()) {
      // The survivor's seal recorded the longer copies, and it has any verdict on them.
      return relocate(sealed, found);
    } else if (end > segment.start()) {
      Mark.RECOVERY_FINDS_AN_UNKNOWN_SEGMENT.reachIf(sealed == null);
      Finding.Sealed kept = found.sealedAt(end);
      result.add(kept);
      keep(extentOf(kept.segment()));
    } else if (sealed != null) {
      result.add(new Finding.Empty(segment.id()));
    }
    result.addAll(tails(segment.id(), end, found.reachingBeyond(end)));
    if (end < agreed) {
      Predecessor whole =
          word != null
              ? word
              : extentOf(segment, agreed, requireNonNull(sealed).lastTimestampMillis());
      result.addAll(missing(whole, end));
    } else if (word == null) {
      result.addAll(tails(segment.id(), end, copies.absent()));
    }
    return result;
  }

  private long endOfUnnamed(SegmentCopies found, @Nullable SealedSegment sealed) {
    Segment segment = found.segment();
    if (sealed == null && lineage.isBypassed(found.number())) {
      return segment.start();
    }
    SegmentCopies next = copies.firstAfter(found);
    long onTwo = sealed == null ? found.endOn(2) : Math.max(found.endOn(2), sealed.end());
    if (next == null) {
      return sealed == null ? found.endOn(1) : onTwo;
    }
    return next.descriptor().predecessors().stream()
        .filter(
            between ->
                between.number() > segment.id().number() && between.keys().overlaps(segment.keys()))
        .map(between -> Math.min(Math.max(onTwo, withoutTail(found, between)), between.start()))
        .min(Long::compare)
        .orElse(segment.start());
  }

  /** A seal that leaves a longer copy has its successor start beyond the segment's limit. */
  private static long withoutTail(SegmentCopies found, Predecessor later) {
    return later.start() < found.segment().positionLimit() ? found.endOn(1) : found.sealedUpTo();
  }

  /** With no whole copy but a replica that is lost, it is left for an operator to revive. */
  private List<Finding> relocate(SealedSegment sealed, @Nullable SegmentCopies found) {
    Gap gap = topic.gaps().of(sealed.id());
    keep(
        gap == null
            ? extentOf(sealed)
            : extentOf(sealed.segment(), gap.to(), gap.lastTimestampMillis()));
    List<DiskId> whole = found == null ? List.of() : found.intactUpTo(sealed.end());
    List<DiskId> holders = found == null ? List.of() : found.reachingBeyond(0);
    List<DiskId> unlisted =
        holders.stream()
            .filter(
                disk ->
                    !sealed.replicas().contains(disk) && (whole.isEmpty() || whole.contains(disk)))
            .toList();
    List<DiskId> marked = found == null ? List.of() : found.markedBefore(sealed.end());
    List<DiskId> lacking =
        sealed.replicas().stream()
            .filter(
                disk -> copies.wasAsked(disk) && (!whole.contains(disk) || marked.contains(disk)))
            .toList();
    List<Finding> result = new ArrayList<>();
    if (!unlisted.isEmpty() || !lacking.isEmpty()) {
      result.add(new Finding.Moved(sealed.id(), unlisted, lacking));
    }
    // Copies that are damaged in different places may still repair each other.
    boolean mayBeRepaired = found != null && !found.reachingBeyond(sealed.end() - 1).isEmpty();
    if (!mayBeRepaired && sealed.replicas().stream().allMatch(copies::wasAsked)) {
      result.add(new Finding.Cut(sealed.id(), found == null ? 0 : found.endOn(1)));
    } else if (found != null
        && mayBeRepaired
        && found.auditedEnd() < sealed.end()
        && copies.mayHaveBeenCut(sealed)) {
      // The rest may have been given up, and republished from a tail.
      result.add(new Finding.Cut(sealed.id(), found.auditedEnd()));
    }
    return result;
  }

  private List<Finding> missing(Predecessor segment, long from) {
    Mark.RECOVERY_FINDS_RECORDS_MISSING.reach();
    SegmentId id = idOf(segment.number());
    follow(segment);
    List<Finding> result = new ArrayList<>(tails(id, from, copies.absent()));
    result.add(
        new Finding.Missing(
            new Gap(id, segment.keys(), from, segment.end(), segment.lastTimestampMillis())));
    return result;
  }

  private static List<Finding> tails(SegmentId segment, long from, List<DiskId> holders) {
    return holders.stream()
        .<Finding>map(disk -> new Finding.Tail(new PossibleTail(segment, disk, from, List.of())))
        .toList();
  }

  private void keep(Predecessor segment) {
    withRecords = withRecords.plus(KeySet.of(segment.keys()));
    follow(segment);
  }

  private void follow(Predecessor segment) {
    last.headMap(segment.number())
        .values()
        .removeIf(earlier -> segment.keys().contains(earlier.keys()));
    last.put(segment.number(), segment);
  }

  private boolean isBelowFloor(Predecessor segment) {
    return KeySet.of(segment.keys()).select(topic.floor()).highest() > segment.start();
  }

  private SegmentId idOf(long number) {
    return new SegmentId(topic.id(), number);
  }

  private static Predecessor extentOf(SealedSegment sealed) {
    return extentOf(sealed.segment(), sealed.end(), sealed.lastTimestampMillis());
  }

  private static Predecessor extentOf(Segment segment, long end, long lastTimestampMillis) {
    return new Predecessor(
        segment.id().number(), segment.keys(), segment.start(), end, lastTimestampMillis);
  }

  private static boolean overlap(KeySet keys, KeyRange range) {
    return !KeySet.of(range).select(keys.membership()).isEmpty();
  }
}
