package dev.keel.simulator;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a file. A sector is replaced and never changed, and one of zeros takes no memory.
 */
final class Sectors {
  static final int BYTES = 512;
  private static final byte[] ZEROS = new byte[BYTES];

  private final List<byte[]> sectors = new ArrayList<>();

  static int indexOf(long offset) {
    return Math.toIntExact(offset / BYTES);
  }

  /** How many sectors have ever been set. All beyond them are zeros. */
  int count() {
    return sectors.size();
  }

  byte[] get(int index) {
    return index < sectors.size() ? sectors.get(index) : ZEROS;
  }

  void set(int index, byte[] sector) {
    while (sectors.size() <= index) {
      sectors.add(ZEROS);
    }
    sectors.set(index, sector);
  }

  void copyFrom(Sectors other) {
    sectors.addAll(other.sectors);
  }

  /** The offset just past the last byte that is not zero. */
  long filledLength() {
    for (int index = sectors.size() - 1; index >= 0; index--) {
      byte[] sector = sectors.get(index);
      for (int within = BYTES - 1; within >= 0; within--) {
        if (sector[within] != 0) {
          return (long) index * BYTES + within + 1;
        }
      }
    }
    return 0;
  }

  void flipBit(long offset, int bit) {
    byte[] sector = get(indexOf(offset)).clone();
    sector[(int) (offset % BYTES)] ^= (byte) (1 << bit);
    set(indexOf(offset), sector);
  }

  void read(long offset, long end, ByteBuffer into) {
    for (long at = offset; at < end; ) {
      int within = (int) (at % BYTES);
      int length = (int) Math.min(BYTES - within, end - at);
      into.put(get(indexOf(at)), within, length);
      at += length;
    }
  }

  /** The sector at {@code offset}, with as much of {@code from} as fits written into it. */
  byte[] overwritten(long offset, ByteBuffer from) {
    int within = (int) (offset % BYTES);
    byte[] sector = get(indexOf(offset)).clone();
    from.get(sector, within, Math.min(BYTES - within, from.remaining()));
    return Arrays.equals(sector, ZEROS) ? ZEROS : sector;
  }

  /** The sector of this index, with nothing left in it at or beyond the file offset {@code end}. */
  byte[] clipped(int index, long end) {
    long kept = end - (long) index * BYTES;
    if (kept <= 0) {
      return ZEROS;
    }
    byte[] sector = get(index).clone();
    Arrays.fill(sector, (int) kept, BYTES, (byte) 0);
    return sector;
  }
}
