package dev.keel.storage.sorted;

import dev.keel.storage.format.FileKind;

/**
 * A journal file that is kept because a sorted file's index points to batches in it, which saves
 * writing them twice. It belongs to that one sorted file, and is deleted with it.
 */
public record RetainedJournalFile(long number, long sizeBytes) {
  public String name() {
    return FileKind.JOURNAL.fileName(number);
  }
}
