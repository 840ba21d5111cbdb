package dev.keel.broker.topic.producers;

import dev.keel.protocol.wire.TopicRequest.ClaimName;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * Bounds the producer tables of one vnode to about 28 MiB of heap, or 55 if all are Kafka's, and
 * 120 if each of those has also used three listeners, and 9 more for their records' hashes. It
 * depends only on replicated state, so every replica enforces it alike as it applies an entry.
 */
public final class ProducerBudget {
  /**
   * How many names of one owner a topic takes for each of its ranges, and how many rows it keeps.
   */
  private static final long PER_RANGE = 50_000;

  /**
   * A name takes about 200 bytes, and each of its batches 50. One topic cannot take the room of all
   * the others.
   */
  private static final long NAMES_PER_TOPIC = 80_000;

  private static final long NAMES_PER_VNODE = 90_000;

  /** An owner of tokens leaves room for one name for so many of its own, for the other owners. */
  private static final int OWN_PER_FREE = 8;

  /** A step of a named producer takes 16 bytes, and so does a row of an unnamed one. */
  private static final long STEPS_PER_VNODE = 400_000;

  private static final long ROWS_PER_VNODE = 300_000;

  /** A hash of a Kafka producer's record takes 4 bytes. */
  private static final long HASHES_PER_VNODE = 2_000_000;

  /** {@link #enforceAfterNotes} looks at every table, so it is due only after so many hashes. */
  public static final long HASHES_BETWEEN_CHECKS = HASHES_PER_VNODE / 8;

  private ProducerBudget() {}

  /** Whether a topic has room for a new name. {@code all} are the tables of its vnode. */
  public static boolean hasRoomForName(
      ClaimName claim, ProducerTable table, int ranges, List<ProducerTable> all) {
    long owner = NamedProducer.ownerOf(claim);
    long own =
        claim.owner() == null ? 0 : all.stream().mapToLong(each -> each.namesOf(owner)).sum();
    long free = NAMES_PER_VNODE - all.stream().mapToLong(ProducerTable::names).sum();
    return table.namesOf(owner) < Math.min(PER_RANGE * ranges, NAMES_PER_TOPIC)
        && own < OWN_PER_FREE * free;
  }

  /**
   * For names that are found in batches. A stale survivor's own may be as many again, and only
   * batches whose claims were forged can bear more.
   */
  public static long roomForUnclaimed(List<ProducerTable> all) {
    return 2 * NAMES_PER_VNODE - all.stream().mapToLong(ProducerTable::names).sum();
  }

  /**
   * A seal cannot be refused, so it is paid for by forgetting. A resend of what was forgotten is
   * told that its outcome is unknown.
   */
  public static void enforceAfterSeal(ProducerTable table, int ranges, List<ProducerTable> all) {
    table.limitRows(PER_RANGE * ranges);
    shrinkLargest(all, ROWS_PER_VNODE, ProducerTable::rows, ProducerTable::limitRows);
    shrinkLargest(all, STEPS_PER_VNODE, ProducerTable::steps, ProducerTable::limitSteps);
  }

  /**
   * A resend that is cut differently, and cannot be compared, is told that its outcome is unknown.
   */
  public static void enforceAfterNotes(List<ProducerTable> all) {
    shrinkLargest(all, HASHES_PER_VNODE, ProducerTable::hashes, ProducerTable::limitHashes);
  }

  private static void shrinkLargest(
      List<ProducerTable> all,
      long budget,
      ToLongFunction<ProducerTable> size,
      ObjLongConsumer<ProducerTable> limit) {
    while (all.stream().mapToLong(size).sum() > budget) {
      ProducerTable largest = Collections.max(all, Comparator.comparingLong(size));
      limit.accept(largest, size.applyAsLong(largest) * 7 / 8);
    }
  }
}
