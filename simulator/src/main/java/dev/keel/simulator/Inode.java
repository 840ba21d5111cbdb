package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;

import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A file's contents, and what they were before each change that has not been flushed. */
final class Inode {
  private static final int SIZE = -1;

  /** A change to one sector, or to the {@link #SIZE}, and the way to lose it. */
  private record Change(int sector, Runnable lose) {}

  private final Device device;
  private final Sectors sectors = new Sectors();

  private long size;
  private boolean unreadable;
  private boolean prompt;

  /** Oldest first. */
  private List<Change> unflushed = new ArrayList<>();

  /**
   * The changes that a failed flush did not save. No later flush saves such a sector, unless it is
   * written again.
   */
  private final List<Change> failedFlushChanges = new ArrayList<>();

  Inode(Device device) {
    this.device = device;
  }

  Inode copyOnto(Device other) {
    var copy = new Inode(other);
    copy.sectors.copyFrom(sectors);
    copy.size = size;
    return copy;
  }

  /** The size, without waiting for the device. */
  long length() {
    return size;
  }

  long filledLength() {
    return Math.min(size, sectors.filledLength());
  }

  void flipBit(long offset, int bit) {
    check(offset < size, "only what a file holds can rot");
    sectors.flipBit(offset, bit);
  }

  void keepFlushesPrompt() {
    prompt = true;
  }

  void setUnreadable(boolean unreadable) {
    this.unreadable = unreadable;
  }

  /** Shortens the file behind its owner's back. */
  void truncateExternally(long newSize) {
    size = Math.min(size, newSize);
    zeroFrom(size);
  }

  void zeroFrom(long offset) {
    for (int index = Sectors.indexOf(offset); index < sectors.count(); index++) {
      sectors.set(index, sectors.clipped(index, offset));
    }
  }

  long size() {
    device.read();
    return size;
  }

  void read(long offset, ByteBuffer into) {
    device.read();
    if (unreadable) {
      throw new UncheckedIOException("Cannot read: Input/output error", new IOException());
    }
    sectors.read(offset, Math.min(size, offset + into.remaining()), into);
  }

  void write(long offset, ByteBuffer from) {
    int before = unflushed.size();
    long end = offset + from.remaining();
    while (from.hasRemaining()) {
      long at = end - from.remaining();
      replace(Sectors.indexOf(at), sectors.overwritten(at, from));
    }
    if (end > offset && end > size) {
      resize(end);
    }
    device.write(end - offset, () -> undoBackTo(before));
  }

  /** Like a real file's, this never makes the file longer. */
  void truncate(long newSize) {
    int before = unflushed.size();
    if (newSize < size) {
      resize(newSize);
      clearBeyondEnd();
    }
    device.change(() -> undoBackTo(before));
  }

  void flush() {
    List<Change> flushed = unflushed;
    unflushed = new ArrayList<>();
    if (device.takeFlushFailure()) {
      flushed.forEach(
          change -> (change.sector() == SIZE ? unflushed : failedFlushChanges).add(change));
      device.flush(
          () -> {
            failedFlushChanges.removeAll(flushed);
            unflushed = flushed;
          });
      throw new UncheckedIOException(
          "Cannot flush: Input/output error", new SyncFailedException(""));
    }
    Runnable undo = () -> unflushed = flushed;
    if (prompt) {
      device.flushPromptly(undo);
    } else {
      device.flush(undo);
    }
  }

  boolean hasFailedFlushChanges() {
    return !failedFlushChanges.isEmpty();
  }

  /** Tears what a failed flush did not save, now that the system no longer has it in memory. */
  void dropFailedFlushChanges(Supplier<BooleanSupplier> losses) {
    if (!failedFlushChanges.isEmpty()) {
      unflushed.addAll(0, failedFlushChanges);
      failedFlushChanges.clear();
      losePower(losses.get());
    }
  }

  /** Leaves each sector, and the size, as it was at some moment since the last flush. */
  void losePower(BooleanSupplier isLost) {
    if (unflushed.isEmpty()) {
      return;
    }
    for (Change change : unflushed.reversed()) {
      if (isLost.getAsBoolean()) {
        change.lose().run();
      }
    }
    clearBeyondEnd();
    unflushed.clear();
  }

  private void clearBeyondEnd() {
    for (int index = Sectors.indexOf(size); index < sectors.count(); index++) {
      replace(index, sectors.clipped(index, size));
    }
  }

  private void replace(int index, byte[] sector) {
    byte[] old = sectors.get(index);
    if (!failedFlushChanges.isEmpty()) {
      failedFlushChanges.stream()
          .filter(change -> change.sector() == index)
          .forEach(unflushed::add);
      failedFlushChanges.removeIf(change -> change.sector() == index);
    }
    if (!Arrays.equals(sector, old)) {
      unflushed.add(new Change(index, () -> sectors.set(index, old)));
      sectors.set(index, sector);
    }
  }

  private void resize(long newSize) {
    long old = size;
    unflushed.add(new Change(SIZE, () -> size = old));
    size = newSize;
  }

  private void undoBackTo(int changes) {
    while (unflushed.size() > changes) {
      unflushed.removeLast().lose().run();
    }
  }
}
