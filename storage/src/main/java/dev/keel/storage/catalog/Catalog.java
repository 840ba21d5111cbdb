package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.Stage;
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
  private final CopyTable undeleted = new CopyTable();
  private long appends;

  /** How many appends there have ever been. See {@link Span}. */
  public long appends() {
    return appends;
  }

  /** A segment's copy, which is empty if there is none. */
  public Copy copy(SegmentId segment) {
    Copy copy = undeleted.find(segment);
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

  /** Whether an edition's records are still wanted. One that is dead never comes back. */
  public boolean isLive(EditionId edition) {
    return copy(edition.segment()).has(edition.number());
  }

  /** The live editions that may have records in a hole. */
  public List<EditionId> editionsTouchedBy(Hole hole) {
    List<EditionId> touched = new ArrayList<>();
    forEach(
        hole::mayTouch,
        (segment, copy) ->
            copy.editions()
                .filter(edition -> hole.mayTouch(segment, edition))
                .forEach(edition -> touched.add(edition.idIn(segment))));
    return touched;
  }

  /** The segments whose copies have yet to be mended. */
  public List<SegmentId> damaged() {
    List<SegmentId> damaged = new ArrayList<>();
    forEach(
        topic -> true, (segment, copy) -> copy.remains().ifPresent(old -> damaged.add(segment)));
    return damaged;
  }

  /**
   * Applies a change, and says whether it made any difference.
   *
   * @param onDead is shown each edition that the change makes needless
   */
  public boolean apply(Change change, Consumer<Edition> onDead) {
    return switch (change) {
      case Change.Append(var segment, var batch) -> append(segment, batch, onDead);
      case Change.Advance(var segment, var stage) -> advance(segment, stage, onDead);
      case Change.Damaged(var segment) -> beginAgain(copy(segment), onDead);
      case Change.DeleteBelow(var lowestKept) -> deleteBelow(lowestKept, onDead);
    };
  }

  private boolean append(SegmentId segment, BatchHeader batch, Consumer<Edition> onDead) {
    Copy copy = copy(segment);
    if (copy.stage() == Stage.DELETED) {
      return false;
    }
    (copy.current().isEmpty() ? own(segment) : copy).append(batch, appends++, onDead);
    return true;
  }

  private boolean advance(SegmentId segment, Stage stage, Consumer<Edition> onDead) {
    Copy copy = copy(segment);
    boolean endsMending = stage == Stage.SETTLED && copy.remains().isPresent();
    if (endsMending) {
      copy.buryRemains(onDead);
    }
    if (copy.stage().hasReached(stage)) {
      return endsMending;
    }
    if (stage == Stage.DELETED) {
      copy.editions().forEach(onDead);
      undeleted.remove(segment);
      topic(segment.topic()).copies.put(segment.number(), DELETED);
    } else {
      own(segment).advance(stage);
    }
    return true;
  }

  private static boolean beginAgain(Copy copy, Consumer<Edition> onDead) {
    check(!copy.current().isEmpty(), "only a copy that has records can be damaged");
    copy.beginAgain(onDead);
    return true;
  }

  private boolean deleteBelow(SegmentId lowestKept, Consumer<Edition> onDead) {
    Topic topic = topic(lowestKept.topic());
    if (lowestKept.number() <= topic.lowestKept) {
      return false;
    }
    topic.lowestKept = lowestKept.number();
    Map<Long, Copy> below = topic.copies.headMap(lowestKept.number());
    below.keySet().forEach(number -> undeleted.remove(new SegmentId(lowestKept.topic(), number)));
    below.values().stream().flatMap(Copy::editions).forEach(onDead);
    below.clear();
    return true;
  }

  private void forEach(Predicate<TopicId> wanted, BiConsumer<SegmentId, Copy> action) {
    topics.forEach(
        (id, topic) -> {
          if (wanted.test(id)) {
            topic.copies.forEach((number, copy) -> action.accept(new SegmentId(id, number), copy));
          }
        });
  }

  private Copy own(SegmentId segment) {
    Copy copy = undeleted.find(segment);
    return copy != null ? copy : keep(new Copy(segment.topic().value(), segment.number()));
  }

  private Copy keep(Copy copy) {
    boolean deleted = copy.stage() == Stage.DELETED;
    topic(new TopicId(copy.topic)).copies.put(copy.number, deleted ? DELETED : copy);
    if (!deleted) {
      undeleted.add(copy);
    }
    return copy;
  }

  private Topic topic(TopicId id) {
    return topics.computeIfAbsent(id, absent -> new Topic());
  }

  private static Copy emptyCopy(Stage stage) {
    Copy copy = new Copy(0, 0);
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
      long topic = in.getLong();
      catalog.topic(new TopicId(topic)).lowestKept = in.getLong();
      for (int copiesLeft = in.getInt(); copiesLeft > 0; copiesLeft--) {
        catalog.keep(Copy.get(topic, in.getLong(), in));
      }
    }
    return catalog;
  }
}
