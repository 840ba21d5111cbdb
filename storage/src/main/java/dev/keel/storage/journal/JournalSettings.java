package dev.keel.storage.journal;

/**
 * The journal's sizes.
 *
 * @param fileBytes the size at which the journal moves on to its next file
 * @param filesKept how many files back a Raft log may begin before its owner is asked to replace
 *     it, beyond twice the files that the Raft logs themselves fill
 * @param bufferBytes the most that is handed to the disk in one write; a power of two
 */
public record JournalSettings(int fileBytes, int filesKept, int bufferBytes) {
  static final int DEVICE_PAGE_BYTES = 4 << 10;
  private static final int MIN_PAGES_PER_FILE = 256;

  /** The least that a device writes, scaled down if files are tiny. */
  int pageBytes() {
    return Math.min(DEVICE_PAGE_BYTES, Math.ceilDiv(fileBytes, MIN_PAGES_PER_FILE));
  }
}
