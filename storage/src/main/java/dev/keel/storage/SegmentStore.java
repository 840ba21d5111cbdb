package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.SealSpace;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Durable storage for this broker's segment copies and their fences. It is used only on the data
 * loop. A change is visible at once, and is durable, along with every earlier one, when a later
 * {@link #afterFlush} fires.
 */
public interface SegmentStore {
  /**
   * Runs {@code task} once a copy's metadata is in memory: at once, unless the segment is old. An
   * old segment's metadata is on disk, and a call that names it without this is still right, but
   * may block the loop for a few reads. {@link #read} and {@link #seek} load it themselves.
   *
   * @param failed takes the failure in place of {@code task}, if the disk cannot be read just now
   */
  void load(SegmentId segment, Callback<?> failed, Runnable task);

  /**
   * Adds a batch, which must have records, and must begin at {@link #end} unless it is the copy's
   * first. A batch for a deleted segment is ignored.
   */
  void append(SegmentId segment, Batch batch);

  /** Stores bytes beside a copy, in place of any earlier ones. They last until it is deleted. */
  void describe(SegmentId segment, Bytes descriptor);

  /** What {@link #describe} stored, or no bytes. */
  Bytes descriptor(SegmentId segment);

  /** Whether the copy was deleted, by itself or with all below a number. */
  boolean isDeleted(SegmentId segment);

  /**
   * The highest number that {@link #deleteBelow} was given for a topic, or else the lowest long.
   */
  long lowestKept(TopicId topic);

  /**
   * Whether the disk has fallen so far behind that new records should be refused for now. {@link
   * #append} takes them all the same, so memory is bounded only if its callers heed this.
   */
  boolean isOverloaded();

  /**
   * Whether space is reserved to sort an append of this size, even if something else fills the
   * device. If not, the reserve grows, and the append should wait and ask again.
   */
  boolean reserveFor(long appendBytes);

  /**
   * Whether the disk is so nearly full that new records must be refused. What is left is for Raft,
   * fences, and the work that frees space.
   */
  boolean isFull();

  /** Whether more metadata would take the space that the disk needs in order to be emptied. */
  boolean isFullForMetadata();

  /** Even the little metadata that each seal adds can take that space. */
  SealSpace sealSpace();

  /** Whether even a full disk can take these records, for a seal, and still empty itself. */
  boolean hasHeadroomFor(long recordBytes);

  /**
   * The fsync latency: that of the last flush, or the age of the oldest unflushed change if that is
   * longer. It falls again by itself, even if nothing more is written.
   */
  Duration flushDelay();

  /** Whether it knows of no segment. */
  boolean isEmpty();

  /** The position after the copy's last record, or 0 if it has none. */
  long end(SegmentId segment);

  /** A snapshot of what the copy holds. */
  CopySummary summary(SegmentId segment);

  /**
   * Fences a segment permanently, even if there is no copy of it here. The fence does not stop
   * {@link #append}: the caller refuses the writer's appends, and allows those of a seal.
   */
  void fence(SegmentId segment);

  boolean isFenced(SegmentId segment);

  /**
   * Fences a sealed segment and marks its copy complete, which means that it holds every record up
   * to the sealed end. This drops the producers' sequence numbers to save memory, and any damaged
   * version of the copy.
   */
  void markComplete(SegmentId segment);

  /**
   * Drops a sealed segment's records before {@code start}, where one of its batches must begin. A
   * copy that ends before that then ends there. The space comes back in the background.
   */
  void trim(SegmentId segment, long start);

  /** Where the copy begins, or 0 if it has never had a record. */
  long start(SegmentId segment);

  /** Fences a segment and deletes its copy. The space comes back in the background. */
  void delete(SegmentId segment);

  /** Does as {@link #delete} to every segment of a topic with a lower number, at a fixed cost. */
  void deleteBelow(SegmentId lowestKept);

  /**
   * Lets a topic's deleted copies be filled again. They are empty, and those with a lower number
   * than {@code firstUnfenced} stay fenced.
   */
  void undelete(SegmentId firstUnfenced);

  /**
   * Fences a sealed segment and drops its copy's records. Unlike a deleted copy, it may be filled
   * again.
   */
  void discard(SegmentId segment);

  /**
   * The next segments after one, by topic id and then number, which it {@link #load}s. Some may
   * have no records here.
   */
  void segmentsAfter(SegmentId after, int limit, Callback<List<SegmentId>> done);

  /**
   * Where a copy ended when it was found damaged, unless it has been repaired since.
   *
   * <p>A damaged copy is fenced and restarts empty, so its {@link #end} and {@link #summary} show
   * less than it acknowledged. The intact parts of the damaged version can still be {@link #read}.
   * The copy is repaired once appends reach this end again, or it is marked complete or deleted.
   */
  OptionalLong damagedEnd(SegmentId segment);

  /** Sets the listener for damaged copies: those known already, and others as they are found. */
  void onDamage(Consumer<SegmentId> listener);

  /** Runs {@code task} once all changes made so far are flushed. Tasks keep their order. */
  void afterFlush(Runnable task);

  /** How many journal units are flushed, as of the last {@link #afterFlush} notification. */
  long journalUnits();

  /**
   * Reads consecutive whole batches, flushed or not, beginning with the one that holds {@code from}
   * and ending before the first that begins at or after {@code until}. It may stop early, near
   * {@code maxBytes} or wherever is convenient, but gives at least one. Recent batches come from
   * memory, before this returns; others come later, on the data loop. It fails with {@code MOVED}
   * if the copy does not hold {@code from}, or is damaged there.
   */
  void read(SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done);

  /** Finds the position of the first batch with at least this timestamp, or else {@link #end}. */
  void seek(SegmentId segment, long timestampMillis, Callback<Long> done);
}
