package dev.keel.storage;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.CatalogArchiver;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.catalog.SegmentCopy;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.ChangeFormat;
import dev.keel.storage.journal.JournalFileMap;
import dev.keel.storage.journal.JournalFilePreallocator;
import dev.keel.storage.journal.JournalFileStart;
import dev.keel.storage.journal.SegmentChange;
import dev.keel.storage.sorted.Compactor;
import dev.keel.storage.sorted.RetainedJournalFile;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.sorted.SortedFileSet;
import dev.keel.storage.sorted.UnsortedBatches;
import dev.keel.storage.space.DiskUsage;
import dev.keel.storage.space.MetadataHeadroom;
import dev.keel.storage.space.SortingReserve;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Writes flushed changes from the write buffer to a sorted run and a checkpoint, like an LSM tree's
 * memtable flush, which lets old journal files go. Between sorts it runs compaction in small steps.
 * It has a loop of its own. On a full disk, the changes stay in memory and the sort is retried.
 */
final class WriteBufferSorter {
  /** Rewriting a file each time that two fifths are dead goes through it 2.5 times in all. */
  private static final int COMPACTED_BYTES_PER_SORTED_BYTE = 4;

  /** A checkpoint may wait until this many times its size has been sorted. */
  private static final int SORTED_BYTES_PER_CHECKPOINT_BYTE = 16;

  /**
   * The pause after a compaction step, as a multiple of the step's time. Unthrottled compaction
   * would fill the disk's queue and delay the journal's fsyncs.
   */
  private static final int COMPACTION_PAUSE_FACTOR = 3;

  /** Caps the pause, since a step's time may include a stall of the disk or of the process. */
  private static final Duration MAX_COMPACTION_PAUSE = Duration.ofSeconds(1);

  /** A device may go on trimming a deleted file after the call, for longer the larger it was. */
  private static final long DELETED_BYTES_PER_MILLI = 256 << 10;

  private static final Duration MAX_PAUSE_AFTER_DELETE = Duration.ofMillis(100);

  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Disk disk;
  private final Loop loop;
  private final StorageSettings settings;
  private final JournalFilePreallocator preallocator;
  private final LocalSegments localSegments;
  private final MetadataHeadroom metadata;
  private final SortingReserve sortingReserve;
  private final SegmentCatalog catalog;
  private final CatalogArchiver archiver;
  private final Compactor compactor;
  private final List<SortedFile> retired = new ArrayList<>();
  private final Deque<SortedFile> unused = new ArrayDeque<>();
  private final WriteBuffer writeBuffer;
  private final UnsortedBatches unsortedBatches;
  private final ByteBuffer buffer;
  private long appliedEnd;
  private long checkpointedEnd;
  private JournalFileStart keepFrom;
  private long sortedUnits;
  private long checkpointedUnits;
  private boolean retryNeeded;
  private boolean compacting;

  WriteBufferSorter(
      Disk disk,
      Loop loop,
      StorageSettings settings,
      Checkpoint from,
      WriteBuffer writeBuffer,
      JournalFilePreallocator preallocator,
      LocalSegments localSegments,
      MetadataHeadroom metadata,
      SortingReserve sortingReserve,
      DamageNotifier damageNotifier) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.preallocator = preallocator;
    this.localSegments = localSegments;
    this.metadata = metadata;
    this.sortingReserve = sortingReserve;
    this.catalog = from.catalog();
    this.compactor =
        new Compactor(
            disk,
            settings.sorted(),
            from.fileSet(),
            from.deadBytes(),
            catalog,
            retired::addAll,
            damageNotifier::reportSortedFile);
    this.unsortedBatches = new UnsortedBatches(writeBuffer, settings.sorted());
    this.writeBuffer = writeBuffer;
    this.buffer = ByteBuffer.allocateDirect(settings.sorted().bufferBytes());
    this.archiver = new CatalogArchiver(disk, catalog, settings.sorted().catalogRows(), buffer);
    this.keepFrom = from.keepFrom();
    this.sortedUnits = from.sortedUnits();
    this.checkpointedUnits = sortedUnits;
    sortingReserve.setLargestFileBytes(compactor.largestFileBytes());
    from.fileSet().retainedFiles().forEach(this::retain);
    damageNotifier.onSortedFile(loop, compactor::markDamaged);
  }

  /** Resumes any compaction that the last boot left undone. Any thread may call this. */
  void start() {
    loop.execute(
        () -> {
          tick();
          loop.every(PERIOD, this::tick);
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
      JournalFileStart needed,
      boolean checkpointMayWait,
      Optional<JournalFileMap> finished) {
    loop.execute(
        () -> {
          long bytes = end - appliedEnd;
          applyUpTo(end);
          boolean idle = unsortedBatches.appendedBytes() == 0;
          sortedUnits = units;
          keepFrom = needed;
          sort(!checkpointMayWait || isCheckpointDue(), finished);
          if (idle) {
            preallocator.deleteReusable();
          }
          keepUpWithDeletions(bytes);
          beginCompacting();
        });
  }

  /** Measures the free space and publishes it to the data loop. Any loop may call this. */
  void measureSoon() {
    loop.execute(() -> localSegments.publishSpace(measure(), 0));
  }

  SortedFileSet fileSet() {
    return compactor.fileSet();
  }

  /** Whether the disk should hold a checkpoint. */
  boolean hasCheckpoint() {
    return checkpointedUnits > 0 && !retryNeeded;
  }

  /** Writes what has not been sorted yet, and then a checkpoint. */
  void sortAndCheckpoint() {
    sort(true, Optional.empty());
  }

  /** See {@link CatalogArchiver#scrubNext}. On a full disk, a later pass repairs the file. */
  void scrubCatalogFile() {
    try {
      archiver.scrubNext();
    } catch (DamageException repaired) {
      localSegments.catalogLoader().publish(catalog.files(), List.of());
      throw repaired;
    } catch (DiskFullException e) {
      preallocator.deleteReusable();
    }
  }

  private void sort(boolean withCheckpoint, Optional<JournalFileMap> finished) {
    DiskUsage usage = measure();
    retryNeeded = true;
    long sortedBytes = 0;
    try {
      compactor
          .add(unsortedBatches, finished, usage, buffer)
          .flatMap(SortedFile::retainedFile)
          .ifPresent(this::retain);
      sortedBytes = unsortedBatches.appendedBytes();
      unsortedBatches.clear();
      if (withCheckpoint) {
        checkpoint();
      } else {
        localSegments.publish(compactor.fileSet(), appliedEnd, List.of(), () -> {});
      }
      retryNeeded = false;
    } catch (DiskFullException e) {
      // It could free nothing before this sort, and may hold the space that the sort needs.
      compactor.abortCompaction();
      preallocator.deleteReusable();
    }
    localSegments.publishSpace(measure(), sortedBytes);
  }

  /** A recovery must hold in memory all that the last checkpoint does not cover. */
  private boolean isCheckpointDue() {
    long bytes = appliedEnd - checkpointedEnd;
    return bytes >= SORTED_BYTES_PER_CHECKPOINT_BYTE * metadata.checkpointBytes()
        || bytes + settings.sortBytes() >= settings.overloadBytes()
        || retryNeeded
        || measure().isTight();
  }

  private void applyUpTo(long end) {
    while (appliedEnd < end) {
      ByteBuffer in = ChangeFormat.view(writeBuffer, appliedEnd, end);
      SegmentChange change = ChangeFormat.get(in);
      catalog.apply(
          change, change instanceof SegmentChange.Trim ? compactor::onTrimmed : compactor::onDead);
      if (change instanceof SegmentChange.Append append) {
        unsortedBatches.add(catalog.copy(append.segment()).current(), append, appliedEnd);
      }
      appliedEnd += in.position() + change.recordBytes();
    }
  }

  /** One checkpoint releases all the files that compaction has retired since the last. */
  private void releaseRetired() {
    if (!retired.isEmpty()) {
      sortAndCheckpoint();
    }
  }

  /** This only makes checkpoints smaller, so it must not keep a full disk from writing one. */
  private void archiveCopies() {
    if (disk.freeBytes() < keptBytes()) {
      return;
    }
    try {
      List<SegmentCopy> archived = archiver.archive();
      if (!archived.isEmpty()) {
        // The data loop looks for an archived copy's records only in its sorted files.
        localSegments.publish(compactor.fileSet(), appliedEnd, List.of(), () -> {});
        localSegments.catalogLoader().publish(catalog.files(), archived);
        if (archiver.dropExpiredRows()) {
          localSegments.catalogLoader().publish(catalog.files(), List.of());
        }
      }
    } catch (DiskFullException e) {
      preallocator.deleteReusable();
    }
  }

  /** Writes a checkpoint, and releases the files that it no longer references. */
  private void checkpoint() {
    archiveCopies();
    metadata.setCheckpointBytes(
        new Checkpoint(keepFrom, sortedUnits, compactor.fileSet(), compactor.deadBytes(), catalog)
            .write(disk, buffer));
    List<String> obsolete = archiver.takeObsolete();
    if (!obsolete.isEmpty()) {
      localSegments.afterReads(() -> loop.execute(() -> obsolete.forEach(disk::delete)));
    }
    checkpointedEnd = appliedEnd;
    checkpointedUnits = sortedUnits;
    List<SortedFile> gone = List.copyOf(retired);
    retired.clear();
    localSegments.publish(
        compactor.fileSet(), appliedEnd, gone, () -> loop.execute(() -> onUnused(gone)));
    preallocator.releaseBelow(keepFrom.number());
  }

  private void retain(RetainedJournalFile retainedFile) {
    preallocator.retain(retainedFile.number());
  }

  private void onUnused(List<SortedFile> files) {
    unused.addAll(files);
    beginCompacting();
  }

  private void delete(SortedFile file) {
    disk.delete(file.name());
    file.retainedFile()
        .ifPresent(retainedFile -> preallocator.stopRetaining(retainedFile.number()));
  }

  private void tick() {
    if (retryNeeded || !retired.isEmpty()) {
      sortAndCheckpoint();
    }
    DiskUsage usage = measure();
    if (usage.isTight()) {
      preallocator.deleteReusable();
    }
    localSegments.publishSpace(usage, 0);
    beginCompacting();
  }

  /**
   * After a write has failed on a full disk, free space counts as zero: the device's figure ignores
   * quotas.
   */
  private DiskUsage measure() {
    sortingReserve.setLargestFileBytes(compactor.largestFileBytes());
    long metadataKeptBytes = metadata.keptFromMetadata(settings.headroomBytes());
    long freeBytes = retryNeeded ? 0 : disk.freeBytes();
    return new DiskUsage(
        freeBytes,
        keptBytes(),
        metadataKeptBytes,
        metadata.sealSpaceWith(freeBytes),
        localSegments.freeSpace().isFull());
  }

  private long keptBytes() {
    return settings.headroomBytes() + compactor.largestFileBytes() + metadata.bytes();
  }

  /**
   * At full load there is no time between sorts, and deleted records would stay until the disk was
   * full. So while there is space to reclaim, each sort is followed by a proportional amount of
   * compaction.
   */
  private void keepUpWithDeletions(long sortedBytes) {
    long owedBytes = COMPACTED_BYTES_PER_SORTED_BYTE * sortedBytes;
    for (long left = owedBytes; left > 0 && !unused.isEmpty(); delete(unused.remove())) {
      left -= unused.element().bytes();
    }
    while (owedBytes > 0 && compactor.mayFreeSpace(measure()) && compactor.step(measure())) {
      owedBytes -= settings.sorted().stepBytes();
    }
    releaseRetired();
  }

  private void beginCompacting() {
    if (!compacting) {
      compactionStep();
    }
  }

  /** Takes one step, and pauses before the next unless free space is short. */
  private void compactionStep() {
    DiskUsage usage = measure();
    long beganNanos = loop.nanoTime();
    Duration pause;
    if (unused.isEmpty()) {
      compacting = compactor.step(usage);
      long tookNanos = loop.nanoTime() - beganNanos;
      pause =
          Duration.ofNanos(
              Math.min(COMPACTION_PAUSE_FACTOR * tookNanos, MAX_COMPACTION_PAUSE.toNanos()));
      if (!compacting || usage.isTight()) {
        releaseRetired();
      }
    } else {
      compacting = true;
      long pauseMillis = unused.element().bytes() / DELETED_BYTES_PER_MILLI;
      delete(unused.remove());
      pause = Duration.ofMillis(Math.min(pauseMillis, MAX_PAUSE_AFTER_DELETE.toMillis()));
    }
    if (compacting) {
      loop.schedule(usage.isTight() ? Duration.ZERO : pause, this::compactionStep);
    }
  }
}
