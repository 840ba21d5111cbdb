package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.FileStart;
import dev.keel.storage.journal.Spares;
import dev.keel.storage.sorted.Archive;
import dev.keel.storage.sorted.Runs;
import dev.keel.storage.sorted.Shelf;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.space.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The background work, on a loop of its own. Flushed changes become a sorted file and a checkpoint,
 * which lets the journal's old files go. Between sorts, the archive is tidied in small steps. What
 * finds no room on the disk waits in memory, and is tried again.
 */
final class Sorter {
  /** Rewriting a file each time that two fifths are dead goes through it 2.5 times in all. */
  private static final int TIDIED_BYTES_PER_SORTED_BYTE = 4;

  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Disk disk;
  private final Loop loop;
  private final StorageSettings settings;
  private final Spares spares;
  private final Holdings holdings;
  private final Catalog catalog;
  private final Archive archive;
  private final List<SortedFile> retired = new ArrayList<>();
  private Runs runs;
  private FileStart keepFrom;
  private long sortedUnits;
  private boolean unsaved;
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
    this.catalog = from.catalog();
    this.archive =
        new Archive(
            disk, settings.sorted(), from.shelf(), catalog, this::retire, alarms::sortedFile);
    this.runs = new Runs(catalog.appends());
    this.keepFrom = from.keepFrom();
    this.sortedUnits = from.sortedUnits();
    alarms.onSortedFile(loop, archive::condemn);
  }

  /** Takes up any tidying that the last run left undone. Any thread may call this. */
  void start() {
    loop.execute(
        () -> {
          review();
          loop.every(PERIOD, this::review);
        });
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
          changes.forEach(this::apply);
          boolean idle = runs.weightBytes() == 0;
          sortedUnits = units;
          keepFrom = needed;
          save();
          if (idle) {
            spares.discard();
          }
          keepUpWithDeletions(changes);
          beginTidying();
        });
  }

  /** Has the data loop told afresh how much room there is. Any loop may call this. */
  void measureSoon() {
    loop.execute(() -> holdings.publishSpace(measure(), 0));
  }

  Shelf shelf() {
    return archive.shelf();
  }

  /** Whether the disk should hold a checkpoint. */
  boolean hasSaved() {
    return sortedUnits > 0 && !unsaved;
  }

  /** Writes what has not been sorted yet, and then a checkpoint. */
  void save() {
    unsaved = true;
    long sortedBytes = 0;
    try {
      archive.add(runs, catalog.appends());
      sortedBytes = runs.weightBytes();
      runs = new Runs(catalog.appends());
      new Checkpoint(keepFrom, sortedUnits, archive.shelf(), catalog)
          .write(disk, settings.journal().bufferBytes());
      unsaved = false;
      release();
    } catch (DiskFullException e) {
      spares.discard();
    }
    holdings.publishSpace(measure(), sortedBytes);
  }

  private void apply(Change change) {
    catalog.apply(change, archive::onDead);
    if (change instanceof Change.Append append) {
      runs.add(catalog.copy(append.segment()).current().idIn(append.segment()), append);
    }
  }

  private void retire(List<SortedFile> files) {
    retired.addAll(files);
    save();
  }

  /** Lets go of the files that the checkpoint no longer names. */
  private void release() {
    List<SortedFile> gone = List.copyOf(retired);
    retired.clear();
    holdings.publish(
        archive.shelf(),
        catalog.appends(),
        gone,
        () -> loop.execute(() -> gone.forEach(file -> disk.delete(file.name()))));
    spares.releaseBelow(keepFrom.number());
  }

  private void review() {
    if (unsaved) {
      save();
    }
    Space space = measure();
    if (space.isTight()) {
      spares.discard();
    }
    holdings.publishSpace(space, 0);
    beginTidying();
  }

  /** A write that has found no room outweighs the device's own figure, which knows of no quota. */
  private Space measure() {
    long keptBytes = settings.headroomBytes() + archive.shelf().largestFileBytes();
    return new Space(unsaved ? 0 : disk.freeBytes(), keptBytes);
  }

  /**
   * Flat out, there is no time between sorts, and what is deleted would stay until the disk was
   * full. So while space is waiting to be freed, each sort pays for some of that before the next.
   */
  private void keepUpWithDeletions(List<Change> sorted) {
    long owedBytes =
        TIDIED_BYTES_PER_SORTED_BYTE * sorted.stream().mapToLong(Change::weightBytes).sum();
    while (owedBytes > 0 && archive.mayFreeSpace(measure()) && archive.tidy(measure())) {
      owedBytes -= settings.sorted().stepBytes();
    }
  }

  private void beginTidying() {
    if (!tidying) {
      tidy();
    }
  }

  private void tidy() {
    tidying = archive.tidy(measure());
    if (tidying) {
      loop.execute(this::tidy);
    }
  }
}
