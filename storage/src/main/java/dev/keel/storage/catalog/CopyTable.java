package dev.keel.storage.catalog;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * An intrusive hash table from segment to copy, used by every append. The copies are the links of
 * its chains, so a lookup touches one slot and the copy, where a {@code HashMap} would touch four
 * more objects.
 */
final class CopyTable {
  /** Spreads numbers that lie close together: 2^64 divided by the golden ratio. */
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private @Nullable SegmentCopy[] slots = new SegmentCopy[16];
  private int size;

  @Nullable SegmentCopy find(SegmentId segment) {
    long topic = segment.topic().value();
    SegmentCopy copy = slots[slotOf(topic, segment.number())];
    while (copy != null && (copy.topic != topic || copy.number != segment.number())) {
      copy = copy.next;
    }
    return copy;
  }

  void add(SegmentCopy copy) {
    if (++size > slots.length / 2) {
      grow();
    }
    link(copy);
  }

  void remove(SegmentId segment) {
    SegmentCopy gone = find(segment);
    if (gone != null) {
      int slot = slotOf(gone.topic, gone.number);
      slots[slot] = without(requireNonNull(slots[slot]), gone);
      size--;
    }
  }

  private static @Nullable SegmentCopy without(SegmentCopy chain, SegmentCopy gone) {
    if (chain == gone) {
      return chain.next;
    }
    chain.next = without(requireNonNull(chain.next), gone);
    return chain;
  }

  private void grow() {
    @Nullable SegmentCopy[] old = slots;
    slots = new SegmentCopy[2 * old.length];
    for (SegmentCopy first : old) {
      for (SegmentCopy copy = first; copy != null; ) {
        SegmentCopy next = copy.next;
        link(copy);
        copy = next;
      }
    }
  }

  private void link(SegmentCopy copy) {
    int slot = slotOf(copy.topic, copy.number);
    copy.next = slots[slot];
    slots[slot] = copy;
  }

  private int slotOf(long topic, long number) {
    return (int)
        (((topic * HASH_MULTIPLIER + number) * HASH_MULTIPLIER)
            >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }
}
