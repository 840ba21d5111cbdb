package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.journal.CopyState;
import dev.keel.storage.journal.SegmentChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The metadata of all segment copies on this broker, built by applying {@link SegmentChange}s in
 * order. The data loop has one catalog, which is up to date. The sorter has another, which lags, so
 * that a checkpoint costs the data loop nothing.
 */
public final class SegmentCatalog {
  private static final SegmentCopy UNKNOWN = emptyCopy(CopyState.OPEN);
  private static final SegmentCopy DELETED = emptyCopy(CopyState.DELETED);

  private static final class Topic {
    final NavigableMap<Long, SegmentCopy> copies = new TreeMap<>();
    long lowestKept = Long.MIN_VALUE;
  }

  private final Map<TopicId, Topic> topics = new LinkedHashMap<>();
  private final CopyTable undeleted = new CopyTable();
  private long appends;

  /** How many appends there have ever been. See {@link AppendSpan}. */
  public long appends() {
    return appends;
  }

  /** A segment's copy, which is empty if there is none. */
  public SegmentCopy copy(SegmentId segment) {
    SegmentCopy copy = undeleted.find(segment);
    if (copy != null) {
      return copy;
    }
    Topic topic = topics.get(segment.topic());
    if (topic == null) {
      return UNKNOWN;
    }
    return segment.number() < topic.lowestKept || topic.copies.containsKey(segment.number())
        ? DELETED
        : UNKNOWN;
  }

  /** Whether a version's records are still wanted. One that is dead never comes back. */
  public boolean isLive(CopyVersionId versionId) {
    return copy(versionId.segment()).has(versionId.number());
  }

  /** The live versions that may have records in an unreadable span. */
  public List<CopyVersionId> versionsTouchedBy(UnreadableSpan unreadableSpan) {
    List<CopyVersionId> touched = new ArrayList<>();
    forEach(
        unreadableSpan::mayTouch,
        (segment, copy) ->
            copy.versions()
                .filter(version -> unreadableSpan.mayTouch(segment, version))
                .forEach(version -> touched.add(version.idIn(segment))));
    return touched;
  }

  /** The segments whose copies have yet to be repaired. */
  public List<SegmentId> damaged() {
    List<SegmentId> damaged = new ArrayList<>();
    forEach(
        topic -> true,
        (segment, copy) -> copy.damagedVersion().ifPresent(old -> damaged.add(segment)));
    return damaged;
  }

  /**
   * Applies a change, and says whether it made any difference.
   *
   * @param onDead is called with each version whose records the change makes garbage
   */
  public boolean apply(SegmentChange change, Consumer<CopyVersion> onDead) {
    return switch (change) {
      case SegmentChange.Append(var segment, var batch) -> append(segment, batch, onDead);
      case SegmentChange.Advance(var segment, var copyState) -> advance(segment, copyState, onDead);
      case SegmentChange.Damaged(var segment) -> startNewVersion(copy(segment), onDead);
      case SegmentChange.DeleteBelow(var lowestKept) -> deleteBelow(lowestKept, onDead);
    };
  }

  private boolean append(SegmentId segment, BatchHeader batch, Consumer<CopyVersion> onDead) {
    SegmentCopy copy = copy(segment);
    if (copy.copyState() == CopyState.DELETED) {
      return false;
    }
    (copy.current().isEmpty() ? getOrCreate(segment) : copy).append(batch, appends++, onDead);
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
      undeleted.remove(segment);
      topic(segment.topic()).copies.put(segment.number(), DELETED);
    } else {
      getOrCreate(segment).advance(copyState);
    }
    return true;
  }

  private static boolean startNewVersion(SegmentCopy copy, Consumer<CopyVersion> onDead) {
    check(!copy.current().isEmpty(), "only a copy that has records can be damaged");
    copy.startNewVersion(onDead);
    return true;
  }

  private boolean deleteBelow(SegmentId lowestKept, Consumer<CopyVersion> onDead) {
    Topic topic = topic(lowestKept.topic());
    if (lowestKept.number() <= topic.lowestKept) {
      return false;
    }
    topic.lowestKept = lowestKept.number();
    Map<Long, SegmentCopy> below = topic.copies.headMap(lowestKept.number());
    below.keySet().forEach(number -> undeleted.remove(new SegmentId(lowestKept.topic(), number)));
    below.values().stream().flatMap(SegmentCopy::versions).forEach(onDead);
    below.clear();
    return true;
  }

  private void forEach(Predicate<TopicId> wanted, BiConsumer<SegmentId, SegmentCopy> action) {
    topics.forEach(
        (id, topic) -> {
          if (wanted.test(id)) {
            topic.copies.forEach((number, copy) -> action.accept(new SegmentId(id, number), copy));
          }
        });
  }

  private SegmentCopy getOrCreate(SegmentId segment) {
    SegmentCopy copy = undeleted.find(segment);
    return copy != null ? copy : add(new SegmentCopy(segment.topic().value(), segment.number()));
  }

  private SegmentCopy add(SegmentCopy copy) {
    boolean deleted = copy.copyState() == CopyState.DELETED;
    topic(new TopicId(copy.topic)).copies.put(copy.number, deleted ? DELETED : copy);
    if (!deleted) {
      undeleted.add(copy);
    }
    return copy;
  }

  private Topic topic(TopicId id) {
    return topics.computeIfAbsent(id, absent -> new Topic());
  }

  private static SegmentCopy emptyCopy(CopyState copyState) {
    SegmentCopy copy = new SegmentCopy(0, 0);
    copy.advance(copyState);
    return copy;
  }

  public void put(ChunkWriter out) {
    out.putLong(appends);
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
  }

  public static SegmentCatalog get(ByteBuffer in) {
    SegmentCatalog catalog = new SegmentCatalog();
    catalog.appends = in.getLong();
    for (int topicsLeft = in.getInt(); topicsLeft > 0; topicsLeft--) {
      long topic = in.getLong();
      catalog.topic(new TopicId(topic)).lowestKept = in.getLong();
      for (int copiesLeft = in.getInt(); copiesLeft > 0; copiesLeft--) {
        catalog.add(SegmentCopy.get(topic, in.getLong(), in));
      }
    }
    return catalog;
  }
}
