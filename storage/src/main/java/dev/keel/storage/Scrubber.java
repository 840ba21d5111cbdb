package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.ScrubPass;
import dev.keel.storage.journal.JournalFilePreallocator;
import dev.keel.storage.journal.JournalScrub;
import dev.keel.storage.sorted.SortedFileScrub;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of stored files in the background, on the sorter's loop. The journal is
 * scrubbed separately from the sorted files, since a pass through those may take days, and damage
 * in the journal must be found before the next restart.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private final Disk disk;
  private final Loop loop;
  private final WriteBufferSorter sorter;
  private final JournalFilePreallocator preallocator;
  private final DamageNotifier damageNotifier;
  private List<JournalScrub.FlushedFile> inJournal = List.of();

  Scrubber(
      Disk disk,
      Loop loop,
      WriteBufferSorter sorter,
      JournalFilePreallocator preallocator,
      DamageNotifier damageNotifier) {
    this.disk = disk;
    this.loop = loop;
    this.sorter = sorter;
    this.preallocator = preallocator;
    this.damageNotifier = damageNotifier;
  }

  /** Any thread may call this. */
  void start(StorageSettings settings) {
    loop.execute(
        new ScrubSchedule(loop, settings, "the sorted files", this::beginSortedFiles)::start);
    loop.execute(
        new ScrubSchedule(loop, settings, "the checkpoint and the journal", this::beginJournal)
            ::start);
  }

  /** Says what the next pass should find in the journal. Any loop may call this. */
  void expectInJournal(List<JournalScrub.FlushedFile> filled) {
    loop.execute(() -> inJournal = filled);
  }

  private ScrubPass beginSortedFiles() {
    return new SortedFileScrub(
        disk, sorter::fileSet, loop.random(), damageNotifier::reportSortedFile);
  }

  private ScrubPass beginJournal() {
    checkCheckpoint();
    return new JournalScrub(
        disk,
        preallocator,
        inJournal,
        (number, damage) -> {
          logDamage(damage);
          damageNotifier.reportJournalFile(number);
        });
  }

  private void checkCheckpoint() {
    try {
      if (sorter.hasCheckpoint()) {
        Checkpoint.verify(disk);
        sorter.scrubCatalogFile();
      }
    } catch (DamageException e) {
      logDamage(e);
      sorter.sortAndCheckpoint();
    }
  }

  private static void logDamage(DamageException damage) {
    LOG.warn("{} It will be written again.", damage.getMessage());
  }
}
