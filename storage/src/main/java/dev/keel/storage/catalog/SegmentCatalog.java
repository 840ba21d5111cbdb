package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.journal.CopyState;
import dev.keel.storage.journal.SegmentChange;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The metadata of all segment copies on this broker, built by applying {@link SegmentChange}s in
 * order. The data loop has one catalog, which is up to date. The sorter has another, which lags, so
 * that a checkpoint costs the data loop nothing.
 *
 * <p>Only recent copies are objects. The others are rows in {@link CatalogFile}s on disk, which
 * both catalogs share. An object hides its segment's row, and a change to a row makes it an object
 * again. A call that names a segment reads the disk unless that segment {@link #isInMemory}.
 */
public final class SegmentCatalog {

  private static final SegmentCopy DELETED = tombstone(0, 0, 0);

  static final SegmentId FIRST_SEGMENT = new SegmentId(new TopicId(Long.MIN_VALUE), Long.MIN_VALUE);
  static final SegmentId LAST_SEGMENT = new SegmentId(new TopicId(Long.MAX_VALUE), Long.MAX_VALUE);
  static final Comparator<SegmentId> SEGMENT_ORDER =
      Comparator.<SegmentId>comparingLong(segment -> segment.topic().value())
          .thenComparingLong(SegmentId::number);

  private static final class Topic {
    final NavigableMap<Long, SegmentCopy> copies = new TreeMap<>();
    long lowestKept = Long.MIN_VALUE;
  }

  private final Map<TopicId, Topic> topics = new LinkedHashMap<>();
  private final Map<TopicId, Undeletions> undeletions = new LinkedHashMap<>();
  private final CopyTable recent = new CopyTable();
  private final AppendCounter counter;
  private final int cachedRows;
  private RowCache rows;

  /** {@code gapBytes} is the shortest of the {@link AppendGaps} that are remembered. */
  public SegmentCatalog(long gapBytes, int cachedRows) {
    this.counter = new AppendCounter(gapBytes);
    this.cachedRows = cachedRows;
    this.rows = new RowCache(CatalogFileSet.EMPTY, cachedRows);
  }

  /** How many appends there have ever been. See {@link AppendSpan}. */
  public long appends() {
    return counter.appends();
  }

  /** A segment's copy, which is empty if there is none. */
  public SegmentCopy copy(SegmentId segment) {
    SegmentCopy copy = recent.find(segment);
    if (copy == null && segment.number() < lowestKept(segment.topic().value())) {
      return DELETED;
    }
    return undeletionsOf(segment.topic()).resolve(copy != null ? copy : rows.find(segment));
  }

  /** Whoever reads a row from the {@link #files} must have these resolve it. */
  public Undeletions undeletionsOf(TopicId topic) {
    return undeletions.isEmpty()
        ? Undeletions.NONE
        : undeletions.getOrDefault(topic, Undeletions.NONE);
  }

  public boolean isEmpty() {
    return files().files().isEmpty() && recentCopies(topic -> true).findAny().isEmpty();
  }

  public boolean isInMemory(SegmentId segment) {
    return recent.find(segment) != null
        || segment.number() < lowestKept(segment.topic().value())
        || rows.knows(segment);
  }

  /** Keeps for a while what another loop has found in the present {@link #files}. */
  public void cache(SegmentCopy row) {
    rows.put(row);
  }

  public CatalogFileSet files() {
    return rows.files();
  }

  /** Switches to files that hold all that the present ones do, and nothing newer than this does. */
  public void useFiles(CatalogFileSet next) {
    rows = new RowCache(next, cachedRows);
  }

  /** Drops a copy's object, unless the copy has changed since this row of it was written. */
  public void evictIfUnchanged(SegmentCopy row) {
    SegmentId segment = row.segment();
    SegmentCopy copy = recent.find(segment);
    if (copy != null && copy.isSameAs(row)) {
      recent.remove(segment);
      Topic topic = topic(segment.topic());
      topic.copies.remove(segment.number());
      if (topic.copies.isEmpty() && topic.lowestKept == Long.MIN_VALUE) {
        topics.remove(segment.topic());
      }
    }
  }

  /** Whether a version's records are still wanted. One that is dead never comes back. */
  public boolean isLive(CopyVersionId versionId) {
    return copy(versionId.segment()).has(versionId.number());
  }

  /** The same of its records before {@code end}, which a trim may have dropped. */
  public boolean isLiveBefore(CopyVersionId versionId, long end) {
    return copy(versionId.segment()).hasBefore(versionId.number(), end);
  }

  /** The live versions that may have records in an unreadable span. */
  public List<CopyVersionId> versionsTouchedBy(UnreadableSpan unreadableSpan) {
    Set<CopyVersionId> touched = new TreeSet<>();
    Consumer<SegmentCopy> addTouched =
        copy -> touchedVersions(copy, unreadableSpan).forEach(touched::add);
    recentCopies(unreadableSpan::mayTouch).forEach(addTouched);
    // A row may be hidden, so it only says which copy to look at.
    files()
        .rowsNear(unreadableSpan)
        .filter(row -> unreadableSpan.mayTouch(row.segment(), row.current()))
        .forEach(row -> addTouched.accept(copy(row.segment())));
    return List.copyOf(touched);
  }

  /** The segments whose copies have yet to be repaired. */
  public List<SegmentId> damaged() {
    return recentCopies(topic -> true)
        .filter(copy -> copy.damagedVersion().isPresent())
        .map(SegmentCopy::segment)
        .toList();
  }

  /**
   * Applies a change, and says whether it made any difference. It reads no row but the change's.
   */
  public boolean apply(SegmentChange change) {
    return applyToRecent(change, dead -> {});
  }

  /**
   * Does the same, and calls {@code onDead} with each version that the change makes garbage, whole
   * or in part.
   */
  public void apply(SegmentChange change, Consumer<CopyVersion> onDead) {
    if (change instanceof SegmentChange.DeleteBelow(var below)) {
      files()
          .rowsOf(below.topic(), lowestKept(below.topic().value()), below.number())
          .filter(row -> recent.find(row.segment()) == null)
          .map(undeletionsOf(below.topic())::resolve)
          .forEach(row -> onDead.accept(row.current()));
    }
    var unused = applyToRecent(change, onDead);
  }

  public long lowestKept(long topicId) {
    Topic topic = topics.get(new TopicId(topicId));
    return topic == null ? Long.MIN_VALUE : topic.lowestKept;
  }

  /** The objects that could be rows, in order. */
  List<SegmentCopy> finishedCopies() {
    return recentCopies(topic -> true)
        .filter(SegmentCopy::isFinished)
        .sorted(SegmentCopy.ORDER)
        .toList();
  }

  private boolean applyToRecent(SegmentChange change, Consumer<CopyVersion> onDead) {
    return switch (change) {
      case SegmentChange.Append(var segment, var batch) -> append(segment, batch, onDead);
      case SegmentChange.Advance(var segment, var copyState) -> advance(segment, copyState, onDead);
      case SegmentChange.Describe(var segment, var descriptor) -> describe(segment, descriptor);
      case SegmentChange.Damaged(var segment) -> startNewVersion(segment, onDead);
      case SegmentChange.Trim(var segment, long start) -> trim(segment, start, onDead);
      case SegmentChange.DeleteBelow(var lowestKept) -> deleteBelow(lowestKept, onDead);
      case SegmentChange.Undelete(var firstUnfenced) -> undelete(firstUnfenced);
    };
  }

  private boolean append(SegmentId segment, BatchHeader batch, Consumer<CopyVersion> onDead) {
    if (copy(segment).copyState() == CopyState.DELETED) {
      return false;
    }
    recentCopy(segment).append(batch, counter, onDead);
    return true;
  }

  private boolean describe(SegmentId segment, Bytes descriptor) {
    SegmentCopy copy = copy(segment);
    if (copy.copyState() == CopyState.DELETED || copy.descriptor().equals(descriptor)) {
      return false;
    }
    recentCopy(segment).describe(descriptor);
    return true;
  }

  private boolean advance(SegmentId segment, CopyState copyState, Consumer<CopyVersion> onDead) {
    SegmentCopy copy = copy(segment);
    boolean endsRepair = copyState == CopyState.COMPLETE && copy.damagedVersion().isPresent();
    if (endsRepair) {
      copy.dropDamagedVersion(onDead);
    }
    if (copy.copyState().hasReached(copyState)) {
      return endsRepair;
    }
    if (copyState == CopyState.DELETED) {
      copy.versions().forEach(onDead);
      recent.remove(segment);
      add(
          tombstone(
              segment.topic().value(),
              segment.number(),
              undeletionsOf(segment.topic()).firstVersion()));
    } else {
      recentCopy(segment).advance(copyState);
    }
    return true;
  }

  private boolean startNewVersion(SegmentId segment, Consumer<CopyVersion> onDead) {
    check(!copy(segment).current().isEmpty(), "only a copy that has records can be damaged");
    recentCopy(segment).startNewVersion(onDead);
    return true;
  }

  private boolean trim(SegmentId segment, long start, Consumer<CopyVersion> onDead) {
    if (copy(segment).versions().noneMatch(version -> version.hasRecordBefore(start))) {
      return false;
    }
    recentCopy(segment).trim(start, onDead);
    return true;
  }

  private boolean deleteBelow(SegmentId lowestKept, Consumer<CopyVersion> onDead) {
    Topic topic = topic(lowestKept.topic());
    if (lowestKept.number() <= topic.lowestKept) {
      return false;
    }
    topic.lowestKept = lowestKept.number();
    Map<Long, SegmentCopy> below = topic.copies.headMap(lowestKept.number());
    below.keySet().forEach(number -> recent.remove(new SegmentId(lowestKept.topic(), number)));
    below.values().stream().flatMap(SegmentCopy::versions).forEach(onDead);
    below.clear();
    return true;
  }

  private boolean undelete(SegmentId firstUnfenced) {
    TopicId id = firstUnfenced.topic();
    undeletions.put(id, undeletionsOf(id).and(lowestKept(id.value()), firstUnfenced.number()));
    topic(id).lowestKept = Long.MIN_VALUE;
    return true;
  }

  private static Stream<CopyVersionId> touchedVersions(SegmentCopy copy, UnreadableSpan span) {
    return copy.versions()
        .filter(version -> span.mayTouch(copy.segment(), version))
        .map(version -> version.idIn(copy.segment()));
  }

  private Stream<SegmentCopy> recentCopies(Predicate<TopicId> wanted) {
    return topics.entrySet().stream()
        .filter(topic -> wanted.test(topic.getKey()))
        .flatMap(topic -> topic.getValue().copies.values().stream());
  }

  /** The object of a copy that is not deleted. It is made from the copy's row, if there is one. */
  private SegmentCopy recentCopy(SegmentId segment) {
    SegmentCopy found = recent.find(segment);
    SegmentCopy copy =
        undeletionsOf(segment.topic()).resolve(found != null ? found : rows.take(segment));
    if (!copy.equals(found)) {
      recent.remove(segment);
      add(copy);
    }
    return copy;
  }

  private void add(SegmentCopy copy) {
    topic(new TopicId(copy.topic)).copies.put(copy.number, copy);
    recent.add(copy);
  }

  private Topic topic(TopicId id) {
    return topics.computeIfAbsent(id, absent -> new Topic());
  }

  private static SegmentCopy tombstone(long topic, long number, int version) {
    SegmentCopy copy = new SegmentCopy(topic, number, version);
    copy.advance(CopyState.DELETED);
    return copy;
  }

  /** Writes the objects, and not the files. */
  public void put(ChunkWriter out) {
    counter.writeTo(out);
    out.putInt(topics.size());
    topics.forEach(
        (id, topic) -> {
          out.putLong(id.value());
          out.putLong(topic.lowestKept);
          out.putInt(topic.copies.size());
          topic.copies.forEach(
              (number, copy) -> {
                out.putLong(number);
                copy.put(out);
              });
        });
    out.putInt(undeletions.size());
    undeletions.forEach(
        (id, times) -> {
          out.putLong(id.value());
          times.put(out);
        });
  }

  public static SegmentCatalog get(ByteBuffer in, long gapBytes, int cachedRows) {
    SegmentCatalog catalog = new SegmentCatalog(gapBytes, cachedRows);
    catalog.counter.readFrom(in);
    for (int topicsLeft = in.getInt(); topicsLeft > 0; topicsLeft--) {
      long topic = in.getLong();
      catalog.topic(new TopicId(topic)).lowestKept = in.getLong();
      for (int copiesLeft = in.getInt(); copiesLeft > 0; copiesLeft--) {
        catalog.add(SegmentCopy.get(topic, in.getLong(), in));
      }
    }
    for (int left = in.getInt(); left > 0; left--) {
      catalog.undeletions.put(new TopicId(in.getLong()), Undeletions.get(in));
    }
    return catalog;
  }

  /**
   * The next segments after one, in order, of which there is or was a copy.
   *
   * @param nextRows the same of the present {@link #files}, which this then caches
   */
  public List<SegmentId> segmentsAfter(SegmentId after, int limit, List<SegmentCopy> nextRows) {
    nextRows.forEach(rows::put);
    NavigableSet<SegmentId> next = new TreeSet<>(SEGMENT_ORDER);
    Stream.concat(recentCopies(topic -> topic.value() >= after.topic().value()), nextRows.stream())
        .map(SegmentCopy::segment)
        .filter(segment -> SEGMENT_ORDER.compare(segment, after) > 0)
        .forEach(
            segment -> {
              if (next.add(segment) && next.size() > limit) {
                next.pollLast();
              }
            });
    return List.copyOf(next);
  }
}
