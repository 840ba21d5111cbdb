package dev.keel.storage.journal;

/**
 * Where one of the journal's files begins.
 *
 * @param number the file's number; later files have higher ones
 * @param unit the number of its first unit; units are counted from 0 for the life of the disk
 */
public record JournalFileStart(long number, long unit) {
  public static final JournalFileStart FIRST = new JournalFileStart(0, 0);
}
