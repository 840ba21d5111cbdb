package dev.keel.storage.space;

import dev.keel.protocol.Mark;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The part of the reserve that sorts and compactions need. No file is freed without a checkpoint,
 * and no checkpoint is written until every record is sorted. So a record is taken only once the
 * reserve could pay for its sort, were the device filled at that moment. Any loop may use it.
 */
public final class SortingReserve {
  private record Holder(LongSupplier heldBytes, Runnable grow) {}

  /** A disk without a reserve holds nothing back. */
  private volatile Holder holder = new Holder(() -> Long.MAX_VALUE, () -> {});

  /** The most that unsorted records have needed, so that the next burst does not wait. */
  private final AtomicLong peakBytes = new AtomicLong();

  private volatile long unsortedBytes;
  private volatile long largestFileBytes;

  /** A file is rewritten before its deleted records' space is free. */
  public void setLargestFileBytes(long bytes) {
    largestFileBytes = bytes;
  }

  /** What the records that have been taken need. */
  void setUnsortedBytes(long bytes) {
    unsortedBytes = bytes;
    peakBytes.accumulateAndGet(bytes, Math::max);
  }

  /** Whether so much more is held. If not, it soon will be, unless the device is full. */
  boolean request(long moreBytes) {
    long bytes = unsortedBytes + moreBytes;
    if (bytes > peakBytes.get()) {
      peakBytes.set(bytes);
      holder.grow().run();
    }
    boolean held = bytes <= holder.heldBytes().getAsLong();
    Mark.APPEND_WAITS_FOR_THE_SORTING_RESERVE.reachIf(!held);
    return held;
  }

  void holdIn(LongSupplier heldBytes, Runnable grow) {
    holder = new Holder(heldBytes, grow);
  }

  /** It grows ahead of the need, by at most {@code leadBytes}. */
  long wantedBytes(long leadBytes) {
    long peak = peakBytes.get();
    return Math.max(largestFileBytes, peak + Math.min(peak, leadBytes));
  }

  void forgetPeak() {
    peakBytes.set(unsortedBytes);
  }
}
