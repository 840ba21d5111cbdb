package dev.keel.storage.catalog;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Stage;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The state that a sequence of changes leads to. The data loop has one catalog, which is up to
 * date. The sorter has another, which follows behind, so that a checkpoint costs the data loop
 * nothing.
 */
public final class Catalog {
  private static final Copy UNKNOWN = emptyCopy(Stage.OPEN);
  private static final Copy DELETED = emptyCopy(Stage.DELETED);

  private static final class Topic {
    final NavigableMap<Long, Copy> copies = new TreeMap<>();
    long lowestKept = Long.MIN_VALUE;
  }

  private final Map<TopicId, Topic> topics = new LinkedHashMap<>();
  private long appends;

  /** How many appends there have ever been. See {@link Span}. */
  public long appends() {
    return appends;
  }

  /** A segment's copy, which is empty if there is none. */
  public Copy copy(SegmentId segment) {
    Topic topic = topics.get(segment.topic());
    if (topic == null) {
      return UNKNOWN;
    }
    return segment.number() < topic.lowestKept
        ? DELETED
        : topic.copies.getOrDefault(segment.number(), UNKNOWN);
  }

  public boolean isDeleted(SegmentId segment) {
    return copy(segment).stage() == Stage.DELETED;
  }

  /**
   * Applies a change, and says whether it made any difference.
   *
   * @param onDeleted is shown each copy that the change deletes
   */
  public boolean apply(Change change, Consumer<Copy> onDeleted) {
    return switch (change) {
      case Change.Append(var segment, var batch) -> append(segment, batch);
      case Change.Advance(var segment, var stage) -> advance(segment, stage, onDeleted);
      case Change.DeleteBelow(var lowestKept) -> deleteBelow(lowestKept, onDeleted);
    };
  }

  private boolean append(SegmentId segment, Batch batch) {
    Copy copy = copy(segment);
    if (copy.stage() == Stage.DELETED) {
      return false;
    }
    (copy.isEmpty() ? own(segment) : copy).append(batch, appends++);
    return true;
  }

  private boolean advance(SegmentId segment, Stage stage, Consumer<Copy> onDeleted) {
    if (copy(segment).stage().hasReached(stage)) {
      return false;
    }
    if (stage == Stage.DELETED) {
      onDeleted.accept(copy(segment));
      topic(segment.topic()).copies.put(segment.number(), DELETED);
    } else {
      own(segment).advance(stage);
    }
    return true;
  }

  private boolean deleteBelow(SegmentId lowestKept, Consumer<Copy> onDeleted) {
    Topic topic = topic(lowestKept.topic());
    if (lowestKept.number() <= topic.lowestKept) {
      return false;
    }
    topic.lowestKept = lowestKept.number();
    Collection<Copy> below = topic.copies.headMap(lowestKept.number()).values();
    below.forEach(onDeleted);
    below.clear();
    return true;
  }

  private Copy own(SegmentId segment) {
    return topic(segment.topic()).copies.computeIfAbsent(segment.number(), number -> new Copy());
  }

  private Topic topic(TopicId id) {
    return topics.computeIfAbsent(id, absent -> new Topic());
  }

  private static Copy emptyCopy(Stage stage) {
    Copy copy = new Copy();
    copy.advance(stage);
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

  public static Catalog get(ByteBuffer in) {
    Catalog catalog = new Catalog();
    catalog.appends = in.getLong();
    for (int topicsLeft = in.getInt(); topicsLeft > 0; topicsLeft--) {
      Topic topic = catalog.topic(new TopicId(in.getLong()));
      topic.lowestKept = in.getLong();
      for (int copiesLeft = in.getInt(); copiesLeft > 0; copiesLeft--) {
        topic.copies.put(in.getLong(), Copy.get(in));
      }
    }
    return catalog;
  }
}
