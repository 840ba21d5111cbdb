package dev.keel.broker.topic.state;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A topic's sealed segments, in the order of their sealing, so each comes after all those that it
 * follows. They are packed into blocks, and blocks into {@link SegmentPage pages}. Each block and
 * page has a summary, so a query unpacks only the few blocks that decide its answer.
 */
public final class SealedSegmentIndex {
  private final TopicId topic;
  private final MetadataSettings settings;

  /** None is empty. */
  private final List<SegmentPage> pages = new ArrayList<>();

  /**
   * The newest segments, until they fill a block. So a seal repacks one block, and leaves the pages
   * alone.
   */
  private SegmentPage recent;

  /** A cache, since retention asks every second. */
  private @Nullable SealedSegment oldest;

  SealedSegmentIndex(TopicId topic, MetadataSettings settings) {
    this.topic = topic;
    this.settings = settings;
    this.recent = SegmentPage.empty(topic);
  }

  /** All the segments, for a caller that works through them over several turns. */
  public Stream<SegmentPage> pages() {
    return Stream.concat(pages.stream(), Stream.of(recent));
  }

  /** About the heap that it takes, apart from the newest few segments. */
  public long packedBytes() {
    return pages.stream().mapToLong(page -> page.encoded().length()).sum();
  }

  public int count() {
    return pages().mapToInt(SegmentPage::size).sum();
  }

  public long bytes() {
    return pages().mapToLong(page -> page.summary().bytes()).sum();
  }

  public List<SealedSegment> oldest(int limit) {
    if (limit == 1 && oldest != null) {
      return List.of(oldest);
    }
    List<SealedSegment> found = first(limit, summary -> true, segment -> true);
    oldest = found.isEmpty() ? null : found.getFirst();
    return found;
  }

  /**
   * A lower bound on the bytes that were written after the seal of the oldest {@code count}
   * segments. Other ranges' segments that were sealed later may hold older records, so only those
   * count that began later.
   */
  public long bytesWrittenAfter(int count) {
    long from = numberBegunAfter(count);
    long[] bytes = {0};
    search(
        summary -> {
          boolean allLater = summary.lowestNumber() >= from;
          bytes[0] += allLater ? summary.bytes() : 0;
          return !allLater && summary.highestNumber() >= from;
        },
        each -> bytes[0] += each.id().number() >= from ? each.bytes() : 0);
    return bytes[0];
  }

  /**
   * Segments are numbered as they begin, and one that shares keys with an earlier one began after
   * that one's seal. {@link Long#MAX_VALUE} if no such pair shows a later beginning.
   */
  private long numberBegunAfter(int count) {
    int[] toSkip = {count - 1};
    NavigableMap<Long, KeyRange> seen = new TreeMap<>();
    List<SealedSegment> successor =
        first(
            1,
            summary -> !skips(summary, toSkip),
            segment -> {
              if (toSkip[0]-- > 0) {
                return false;
              }
              KeyRange keys = segment.segment().keys();
              var nearest = seen.lowerEntry(keys.to());
              seen.put(keys.from(), keys);
              return nearest != null && nearest.getValue().overlaps(keys);
            });
    return successor.isEmpty() ? Long.MAX_VALUE : successor.getFirst().id().number();
  }

  /** The last to be sealed, in the order of their sealing. */
  public List<SealedSegment> newest(int limit) {
    int[] toSkip = {count() - limit};
    return first(limit, summary -> !skips(summary, toSkip), segment -> toSkip[0]-- <= 0);
  }

  /** Those that have no date yet, oldest first. */
  public List<SealedSegment> undated(int limit) {
    return first(limit, summary -> summary.undated() > 0, segment -> !segment.isDated());
  }

  /**
   * Estimates the records ahead of a cursor, assuming that each segment's are spread evenly over
   * its keys.
   */
  public double recordsAhead(StepFunction cursor) {
    NextSegmentSearch next = new NextSegmentSearch(cursor);
    double[] records = {0};
    search(
        summary -> {
          boolean holdsCursor = next.needs(summary);
          records[0] += holdsCursor ? 0 : summary.recordsOf(next.foundKeys());
          return holdsCursor;
        },
        each -> {
          next.offer(each);
          records[0] += each.segment().recordsAhead(cursor, each.end());
        });
    return records[0];
  }

  /**
   * Visits the segments that a cursor may have passed for only some of their keys, at which {@link
   * #recordsAhead} guesses. It unpacks no further block for that once it has visited {@code limit}.
   *
   * @return how many records the blocks hold that it left packed for that reason
   */
  public double visitUnevenlyRead(StepFunction cursor, int limit, Consumer<SealedSegment> visit) {
    NextSegmentSearch next = new NextSegmentSearch(cursor);
    int[] visited = {0};
    double[] unvisited = {0};
    search(
        summary -> {
          if (next.needs(summary)) {
            return true;
          }
          KeySet behind = next.foundKeys();
          if (behind.equals(KeySet.ALL) || summary.recordsOf(behind) == 0) {
            return false;
          }
          unvisited[0] += visited[0] < limit ? 0 : summary.recordsOf(KeySet.ALL);
          return visited[0] < limit;
        },
        each -> {
          next.offer(each);
          visited[0]++;
          visit.accept(each);
        });
    return unvisited[0];
  }

  /**
   * For each key, the end of its leading segments whose last timestamps lie before a time. A key
   * stops at its first segment that does not: a later one may have lower timestamps, from a wrong
   * clock.
   */
  public StepFunction endsBefore(long timestampMillis) {
    var skipping =
        new Object() {
          StepFunction ends = StepFunction.NONE;
          KeySet keys = KeySet.ALL;

          // Returns whether some key stops among these segments.
          boolean stopsIn(SegmentSummary summary) {
            StepFunction reached = keys.select(summary.ends());
            if (summary.lastTimestampMillis() < timestampMillis) {
              ends = ends.max(reached);
              return false;
            }
            return !reached.isEmpty();
          }
        };
    search(
        skipping::stopsIn,
        each -> {
          if (skipping.stopsIn(SegmentSummary.of(each))) {
            skipping.keys = skipping.keys.minus(KeySet.of(each.segment().keys()));
          }
        });
    return skipping.ends;
  }

  List<NextSegmentSearch.Found> next(StepFunction cursor) {
    NextSegmentSearch next = new NextSegmentSearch(cursor);
    search(next::needs, next::offer);
    return next.results();
  }

  public @Nullable SealedSegment find(SegmentId id) {
    long number = id.number();
    List<SealedSegment> found =
        first(
            1,
            summary -> summary.lowestNumber() <= number && number <= summary.highestNumber(),
            segment -> segment.id().equals(id));
    return found.isEmpty() ? null : found.getFirst();
  }

  /** {@link Long#MAX_VALUE} if there is no segment. */
  long lowestNumber() {
    return pages().mapToLong(page -> page.summary().lowestNumber()).min().orElseThrow();
  }

  Stream<DiskId> disks() {
    return pages().flatMap(SegmentPage::disks);
  }

  void add(SealedSegment sealed) {
    List<SealedSegment> block = recent.segments();
    // A full block waits for the next seal, so that its last segment is dated before it is in a
    // page.
    if (block.size() >= settings.segmentsPerBlock()) {
      boolean lastHasRoom = !pages.isEmpty() && pages.getLast().size() < settings.segmentsPerPage();
      pages.add((lastHasRoom ? pages.removeLast() : SegmentPage.empty(topic)).withBlock(block));
      block.clear();
    }
    block.add(sealed);
    recent = SegmentPage.empty(topic).withBlock(block);
  }

  /**
   * Replaces each of these segments that exists, oldest first, by what {@code edit} gives, which
   * may be nothing.
   */
  void edit(Collection<SegmentId> segments, Function<SealedSegment, Optional<SealedSegment>> edit) {
    NavigableSet<Long> numbers = new TreeSet<>();
    segments.forEach(id -> numbers.add(id.number()));
    pages.replaceAll(page -> page.edited(numbers, edit));
    pages.removeIf(page -> page.size() == 0);
    recent = recent.edited(numbers, edit);
    oldest = null;
  }

  void save(Consumer<TopicSnapshotItem> out) {
    pages.forEach(page -> out.accept(new TopicSnapshotItem.SealedPage(page.encoded())));
    if (recent.size() > 0) {
      out.accept(new TopicSnapshotItem.RecentlySealed(recent.encoded()));
    }
  }

  void restorePage(Bytes page) {
    pages.add(new SegmentPage(topic, page));
  }

  /** The bytes are copied, since they are a slice of the whole snapshot. */
  void restoreRecent(Bytes page) {
    recent = new SegmentPage(topic, Bytes.wrap(page.toArray()));
  }

  /** Counts a summary's segments as skipped, if all of them are to be. */
  private static boolean skips(SegmentSummary summary, int[] toSkip) {
    boolean skipped = summary.count() <= toSkip[0];
    toSkip[0] -= skipped ? summary.count() : 0;
    return skipped;
  }

  private List<SealedSegment> first(
      int limit, Predicate<SegmentSummary> mayMatch, Predicate<SealedSegment> matches) {
    List<SealedSegment> found = new ArrayList<>();
    search(
        summary -> found.size() < limit && mayMatch.test(summary),
        segment -> {
          if (found.size() < limit && matches.test(segment)) {
            found.add(segment);
          }
        });
    return found;
  }

  private void search(Predicate<SegmentSummary> enter, Consumer<SealedSegment> visit) {
    pages.forEach(page -> page.search(enter, visit));
    recent.search(enter, visit);
  }
}
