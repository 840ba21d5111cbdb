package dev.keel.storage;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Span;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.format.Pass;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.FileStart;
import dev.keel.storage.journal.JournalScrub;
import dev.keel.storage.journal.Spares;
import dev.keel.storage.sorted.Archive;
import dev.keel.storage.sorted.ShelfScrub;
import dev.keel.storage.sorted.SortedFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background work, on a loop of its own. Flushed changes become a sorted file and a checkpoint,
 * which lets the journal's old files go. Between sorts, the archive is tidied in small steps.
 */
final class Sorter {
  private static final Logger LOG = LoggerFactory.getLogger(Sorter.class);

  /** Rewriting a file each time that two fifths are dead goes through it 2.5 times in all. */
  private static final int TIDIED_BYTES_PER_SORTED_BYTE = 4;

  private static final Duration MEASURE_PERIOD = Duration.ofSeconds(1);

  private final Disk disk;
  private final Loop loop;
  private final StorageSettings settings;
  private final Spares spares;
  private final Holdings holdings;
  private final Catalog catalog;
  private final Archive archive;
  private final Alarms alarms;
  private List<JournalScrub.Filled> inJournal = List.of();
  private FileStart keepFrom;
  private long sortedUnits;
  private boolean tidying;

  Sorter(
      Disk disk,
      Loop loop,
      StorageSettings settings,
      Checkpoint from,
      Spares spares,
      Holdings holdings,
      Alarms alarms) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.spares = spares;
    this.holdings = holdings;
    this.alarms = alarms;
    this.catalog = from.catalog();
    this.archive =
        new Archive(
            disk, settings.sorted(), from.shelf(), catalog, this::checkpoint, alarms::sortedFile);
    alarms.onSortedFile(
        loop,
        damage -> {
          archive.condemn(damage);
          beginTidying();
        });
    this.keepFrom = from.keepFrom();
    this.sortedUnits = from.sortedUnits();
  }

  /** Takes up any tidying that the last run left undone. Any thread may call this. */
  void start() {
    loop.execute(
        () -> {
          measureRoom(0);
          loop.every(MEASURE_PERIOD, () -> measureRoom(0));
          new Scrub(loop, settings, "the sorted files", this::scrubShelf).start();
          new Scrub(loop, settings, "the checkpoint and the journal", this::scrubJournal).start();
          beginTidying();
        });
  }

  /** Says what the next scrub should find in the journal. Any loop may call this. */
  void expectInJournal(List<JournalScrub.Filled> filled) {
    loop.execute(() -> inJournal = filled);
  }

  /**
   * Any loop may call this.
   *
   * @param changes all that are not yet sorted in the journal's first {@code units} units
   * @param needed the oldest journal file that will be needed once they are
   */
  void submit(List<Change> changes, long units, FileStart needed) {
    loop.execute(
        () -> {
          boolean busy = sort(changes);
          sortedUnits = units;
          keepFrom = needed;
          checkpoint(List.of());
          spares.releaseBelow(needed.number());
          if (!busy) {
            spares.discard();
          }
          keepUpWithDeletions(changes);
          measureRoom(
              changes.stream()
                  .filter(Change.Append.class::isInstance)
                  .mapToLong(Change::weightBytes)
                  .sum());
          beginTidying();
        });
  }

  private void measureRoom(long sortedBytes) {
    holdings.publishRoom(disk.freeBytes() - settings.headroomBytes(), sortedBytes);
  }

  /** Says whether there were any records. */
  private boolean sort(List<Change> changes) {
    long firstAppend = catalog.appends();
    Map<EditionId, List<Batch>> runs = new LinkedHashMap<>();
    for (Change change : changes) {
      catalog.apply(change, archive::onDead);
      if (change instanceof Change.Append(var segment, var batch)) {
        EditionId edition = catalog.copy(segment).current().idIn(segment);
        runs.computeIfAbsent(edition, absent -> new ArrayList<>()).add(batch);
      }
    }
    archive.add(new Span(firstAppend, catalog.appends()), runs);
    return !runs.isEmpty();
  }

  /**
   * Flat out, there is no time between sorts, and what is deleted would stay until the disk was
   * full. So while space is waiting to be freed, each sort pays for some of that before the next.
   */
  private void keepUpWithDeletions(List<Change> sorted) {
    long owedBytes =
        TIDIED_BYTES_PER_SORTED_BYTE * sorted.stream().mapToLong(Change::weightBytes).sum();
    while (owedBytes > 0 && archive.mayFreeSpace()) {
      archive.tidy();
      owedBytes -= settings.sorted().stepBytes();
    }
  }

  private void checkpoint(List<SortedFile> retired) {
    new Checkpoint(keepFrom, sortedUnits, archive.shelf(), catalog)
        .write(disk, settings.journal().bufferBytes());
    holdings.publish(
        archive.shelf(),
        catalog.appends(),
        retired,
        () -> loop.execute(() -> retired.forEach(file -> disk.delete(file.name()))));
  }

  private Pass scrubShelf() {
    return new ShelfScrub(disk, archive::shelf, loop.random(), alarms::sortedFile);
  }

  private Pass scrubJournal() {
    try {
      if (sortedUnits > 0) {
        Checkpoint.verify(disk);
      }
    } catch (DamageException e) {
      LOG.warn("{} It is being written again from memory.", e.getMessage());
      checkpoint(List.of());
    }
    return new JournalScrub(
        disk,
        spares,
        inJournal,
        (number, e) -> {
          LOG.warn("{} It is being written again from memory.", e.getMessage());
          alarms.journalFile(number);
        });
  }

  private void beginTidying() {
    if (!tidying) {
      tidy();
    }
  }

  private void tidy() {
    tidying = archive.tidy();
    if (tidying) {
      loop.execute(this::tidy);
    }
  }
}
