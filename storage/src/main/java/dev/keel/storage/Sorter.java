package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.format.Tape;
import dev.keel.storage.journal.Change;
import dev.keel.storage.journal.ChangeFormat;
import dev.keel.storage.journal.FileMap;
import dev.keel.storage.journal.FileStart;
import dev.keel.storage.journal.Spares;
import dev.keel.storage.sorted.Annex;
import dev.keel.storage.sorted.Archive;
import dev.keel.storage.sorted.Runs;
import dev.keel.storage.sorted.Shelf;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.space.MetadataRoom;
import dev.keel.storage.space.Space;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The background work, on a loop of its own. Flushed changes become a sorted file and a checkpoint,
 * which lets the journal's old files go. Between sorts, the archive is tidied in small steps. What
 * finds no room on the disk waits in memory, and is tried again.
 */
final class Sorter {
  /** Rewriting a file each time that two fifths are dead goes through it 2.5 times in all. */
  private static final int TIDIED_BYTES_PER_SORTED_BYTE = 4;

  /** A checkpoint may wait until this many times its size has been sorted. */
  private static final int SORTED_BYTES_PER_CHECKPOINT_BYTE = 16;

  /** Tidying flat out would fill the disk's queue, in which the journal's flushes wait too. */
  private static final int REST_FOR_TIDYING = 3;

  /** A step that met a stall of the disk, or of the process, is no measure of its work. */
  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  /** A device may go on trimming a deleted file after the call has returned. */
  private static final Duration REST_AFTER_DELETING = Duration.ofMillis(100);

  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Disk disk;
  private final Loop loop;
  private final StorageSettings settings;
  private final Spares spares;
  private final Holdings holdings;
  private final MetadataRoom metadata;
  private final Catalog catalog;
  private final Archive archive;
  private final List<SortedFile> retired = new ArrayList<>();
  private final Deque<SortedFile> unused = new ArrayDeque<>();
  private final Tape tape;
  private final Runs runs;
  private final ByteBuffer buffer;
  private long appliedEnd;
  private long savedEnd;
  private FileStart keepFrom;
  private long sortedUnits;
  private long savedUnits;
  private boolean unsaved;
  private boolean tidying;

  Sorter(
      Disk disk,
      Loop loop,
      StorageSettings settings,
      Checkpoint from,
      Tape tape,
      Spares spares,
      Holdings holdings,
      MetadataRoom metadata,
      Alarms alarms) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.spares = spares;
    this.holdings = holdings;
    this.metadata = metadata;
    this.catalog = from.catalog();
    this.archive =
        new Archive(
            disk, settings.sorted(), from.shelf(), catalog, this::retire, alarms::sortedFile);
    this.runs = new Runs(tape, settings.sorted());
    this.tape = tape;
    this.buffer = ByteBuffer.allocateDirect(settings.sorted().bufferBytes());
    this.keepFrom = from.keepFrom();
    this.sortedUnits = from.sortedUnits();
    this.savedUnits = sortedUnits;
    from.shelf().annexes().forEach(this::keep);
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
   * @param end the address after the changes in the journal's first {@code units} units
   * @param needed the oldest journal file that will be needed once they are sorted
   * @param finished the file in which those units end, if it is full and may be worth keeping
   */
  void submit(
      long end,
      long units,
      FileStart needed,
      boolean checkpointMayWait,
      Optional<FileMap> finished) {
    loop.execute(
        () -> {
          long bytes = end - appliedEnd;
          applyUpTo(end);
          boolean idle = runs.appendedBytes() == 0;
          sortedUnits = units;
          keepFrom = needed;
          sort(!checkpointMayWait || isCheckpointDue(), finished);
          if (idle) {
            spares.discard();
          }
          keepUpWithDeletions(bytes);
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
    return savedUnits > 0 && !unsaved;
  }

  /** Writes what has not been sorted yet, and then a checkpoint. */
  void save() {
    sort(true, Optional.empty());
  }

  private void sort(boolean withCheckpoint, Optional<FileMap> finished) {
    unsaved = true;
    long sortedBytes = 0;
    try {
      archive.add(runs, finished, buffer).flatMap(SortedFile::annex).ifPresent(this::keep);
      sortedBytes = runs.appendedBytes();
      runs.clear();
      if (withCheckpoint) {
        checkpoint();
      } else {
        holdings.publish(archive.shelf(), appliedEnd, List.of(), () -> {});
      }
      unsaved = false;
    } catch (DiskFullException e) {
      spares.discard();
    }
    holdings.publishSpace(measure(), sortedBytes);
  }

  /** A recovery must hold in memory all that the last checkpoint does not cover. */
  private boolean isCheckpointDue() {
    long bytes = appliedEnd - savedEnd;
    return bytes >= SORTED_BYTES_PER_CHECKPOINT_BYTE * metadata.checkpointBytes()
        || bytes + settings.sortBytes() >= settings.overloadBytes()
        || unsaved
        || measure().isTight();
  }

  private void applyUpTo(long end) {
    while (appliedEnd < end) {
      ByteBuffer in = tape.view(appliedEnd, (int) Math.min(Change.LONGEST_BYTES, end - appliedEnd));
      Change change = ChangeFormat.get(in);
      catalog.apply(change, archive::onDead);
      if (change instanceof Change.Append append) {
        runs.add(catalog.copy(append.segment()).current(), append, appliedEnd);
      }
      appliedEnd += in.position() + change.recordBytes();
    }
  }

  private void retire(List<SortedFile> files) {
    retired.addAll(files);
    save();
  }

  /** Writes a checkpoint, and lets go of the files that it no longer names. */
  private void checkpoint() {
    metadata.setCheckpointBytes(
        new Checkpoint(keepFrom, sortedUnits, archive.shelf(), catalog).write(disk, buffer));
    savedEnd = appliedEnd;
    savedUnits = sortedUnits;
    List<SortedFile> gone = List.copyOf(retired);
    retired.clear();
    holdings.publish(archive.shelf(), appliedEnd, gone, () -> loop.execute(() -> onUnused(gone)));
    spares.releaseBelow(keepFrom.number());
  }

  private void keep(Annex annex) {
    spares.keep(annex.number());
  }

  private void onUnused(List<SortedFile> files) {
    unused.addAll(files);
    beginTidying();
  }

  private void delete(SortedFile file) {
    disk.delete(file.name());
    file.annex().ifPresent(annex -> spares.giveUp(annex.number()));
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
    long keptBytes =
        settings.headroomBytes() + archive.shelf().largestFileBytes() + metadata.bytes();
    return new Space(unsaved ? 0 : disk.freeBytes(), keptBytes);
  }

  /**
   * Flat out, there is no time between sorts, and what is deleted would stay until the disk was
   * full. So while space is waiting to be freed, each sort pays for some of that before the next.
   */
  private void keepUpWithDeletions(long sortedBytes) {
    long owedBytes = TIDIED_BYTES_PER_SORTED_BYTE * sortedBytes;
    for (long left = owedBytes; left > 0 && !unused.isEmpty(); delete(unused.remove())) {
      left -= unused.element().bytes();
    }
    while (owedBytes > 0 && archive.mayFreeSpace(measure()) && archive.tidy(measure())) {
      owedBytes -= settings.sorted().stepBytes();
    }
  }

  private void beginTidying() {
    if (!tidying) {
      tidy();
    }
  }

  /** Takes one step, and rests before the next unless room is short. */
  private void tidy() {
    Space space = measure();
    long beganNanos = loop.nanoTime();
    Duration rest;
    if (unused.isEmpty()) {
      tidying = archive.tidy(space);
      long tookNanos = loop.nanoTime() - beganNanos;
      rest = Duration.ofNanos(Math.min(REST_FOR_TIDYING * tookNanos, LONGEST_REST.toNanos()));
    } else {
      tidying = true;
      delete(unused.remove());
      rest = REST_AFTER_DELETING;
    }
    if (tidying) {
      loop.schedule(space.isTight() ? Duration.ZERO : rest, this::tidy);
    }
  }
}
