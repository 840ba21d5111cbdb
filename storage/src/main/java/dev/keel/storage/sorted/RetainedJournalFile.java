package dev.keel.storage.sorted;

import dev.keel.storage.format.FileKind;

/**
 * A file of the journal that a sorted file keeps, since its index points to batches in it. No other
 * sorted file does, so the two go together.
 */
public record RetainedJournalFile(long number, long sizeBytes) {
  public String name() {
    return FileKind.JOURNAL.fileName(number);
  }
}
