package dev.keel.storage;

/**
 * The data loop's reckoning of whether the disk has room for more records. The sorter measures now
 * and then, and in between, each record counts as soon as it is taken.
 */
final class Room {
  /** An unsorted record needs a place in the journal, and then another in a sorted file. */
  private static final int PLACES = 2;

  private final long marginBytes;
  private long roomBytes = Long.MAX_VALUE;
  private long unsortedBytes;
  private boolean full;

  /** A full disk must gain {@code marginBytes} before it takes records again, so as not to flap. */
  Room(long marginBytes) {
    this.marginBytes = marginBytes;
  }

  boolean isFull() {
    return full;
  }

  void onAppended(long bytes) {
    unsortedBytes += bytes;
    full |= leftBytes() < 0;
  }

  /** Takes the room that there is beyond the headroom, now that some more has been sorted. */
  void onMeasured(long measuredBytes, long sortedBytes) {
    roomBytes = measuredBytes;
    unsortedBytes -= sortedBytes;
    full = leftBytes() < (full ? marginBytes : 0);
  }

  private long leftBytes() {
    return roomBytes - PLACES * unsortedBytes;
  }
}
