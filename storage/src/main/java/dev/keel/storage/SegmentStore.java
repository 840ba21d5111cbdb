package dev.keel.storage;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.SegmentId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The data plane's side of the disk: this broker's copies of segments, and their fences. It is used
 * only on the data loop. A change shows at once, and is durable, along with every earlier one, when
 * a later {@link #afterFlush} fires.
 */
public interface SegmentStore {
  /**
   * Adds a batch, which must have records, and must begin at {@link #end} unless it is the copy's
   * first. A batch for a deleted segment is ignored.
   */
  void append(SegmentId segment, Batch batch);

  /**
   * Whether the disk has fallen so far behind that new records should be refused for now. {@link
   * #append} takes them all the same, so memory is bounded only if its callers heed this.
   */
  boolean isOverloaded();

  /**
   * Whether the disk is so nearly full that new records must be refused. What is left is for Raft,
   * fences, and the work that frees space.
   */
  boolean isFull();

  /** Whether even a full disk can still take the few records that a seal may be waiting for. */
  boolean hasHeadroom();

  /**
   * How slow the disk is: the time that the last flush took, or that the oldest unflushed change
   * has waited, if that is longer. It falls again by itself, even if nothing more is written.
   */
  Duration flushDelay();

  /** The position after the copy's last record, or 0 if it has none. */
  long end(SegmentId segment);

  /** A snapshot of what the copy holds, answered from memory. */
  CopySummary summary(SegmentId segment);

  /**
   * Marks a segment as fenced for good, even if there is no copy of it here. The mark does not stop
   * {@link #append}: it is the caller who refuses the writer, and lets a sealer through.
   */
  void fence(SegmentId segment);

  boolean isFenced(SegmentId segment);

  /**
   * Fences a segment whose end is agreed, and of which the copy holds all that is wanted. It drops
   * the producers from its tally to save memory, and the remains of a damaged copy.
   */
  void markComplete(SegmentId segment);

  /** Fences a segment and deletes its copy. The space comes back in the background. */
  void delete(SegmentId segment);

  /** Does as {@link #delete} to every segment of a topic with a lower number, at a fixed cost. */
  void deleteBelow(SegmentId lowestKept);

  /**
   * Where a copy ended when it was found damaged, if it has not been mended since.
   *
   * <p>Such a copy is fenced and begins again, so its {@link #end} and {@link #summary} say less
   * than it once promised. Its remains can still be {@link #read} where they are sound. It is
   * mended when it has been appended to up to this end again, or is settled or deleted.
   */
  OptionalLong damagedEnd(SegmentId segment);

  /** Names who hears of each damaged copy: those known already, and others as they are found. */
  void onDamage(Consumer<SegmentId> listener);

  /** Runs {@code task} once all changes made so far are flushed. Tasks keep their order. */
  void afterFlush(Runnable task);

  /** How far the journal is flushed, as far as the tasks of {@link #afterFlush} have been told. */
  long journalUnits();

  /**
   * Reads consecutive whole batches, flushed or not, beginning with the one that holds {@code from}
   * and ending before the first that begins at or after {@code until}. It may stop early, near
   * {@code maxBytes} or wherever is convenient, but gives at least one. Recent batches come from
   * memory, before this returns; others come later, on the data loop. It fails with {@code MOVED}
   * if the copy does not hold {@code from}, or is damaged there.
   */
  void read(SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done);

  /** Finds the position of the first batch stamped at or after a time, or else {@link #end}. */
  void seek(SegmentId segment, long timestampMillis, Callback<Long> done);
}
