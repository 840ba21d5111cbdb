package dev.keel.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A file's contents, and what they were before each change that has not been flushed. */
final class Inode {
  private final Device device;
  private final Sectors sectors = new Sectors();
  private long size;

  /** For each unflushed change of a sector or of the size, oldest first, the way to lose it. */
  private List<Runnable> unflushed = new ArrayList<>();

  Inode(Device device) {
    this.device = device;
  }

  long size() {
    device.read();
    return size;
  }

  void read(long offset, ByteBuffer into) {
    device.read();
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
    device.change(() -> undoBackTo(before));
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
    List<Runnable> flushed = unflushed;
    unflushed = new ArrayList<>();
    device.flush(() -> unflushed = flushed);
  }

  /** Leaves each sector, and the size, as it was at some moment since the last flush. */
  void losePower(BooleanSupplier isLost) {
    if (unflushed.isEmpty()) {
      return;
    }
    for (Runnable lose : unflushed.reversed()) {
      if (isLost.getAsBoolean()) {
        lose.run();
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
    if (!Arrays.equals(sector, old)) {
      unflushed.add(() -> sectors.set(index, old));
      sectors.set(index, sector);
    }
  }

  private void resize(long newSize) {
    long old = size;
    unflushed.add(() -> size = old);
    size = newSize;
  }

  private void undoBackTo(int changes) {
    while (unflushed.size() > changes) {
      unflushed.removeLast().run();
    }
  }
}
