package dev.keel.storage.sorted;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.JournalFileMap;
import dev.keel.storage.space.DiskUsage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the sorted file set: adds runs, merges them, and reclaims the space of deleted records.
 * It never deletes a file that has been in the set, since readers may still be using it.
 */
public final class Compactor {

  private final Disk disk;
  private final SortedFileSettings settings;

  private final SegmentCatalog catalog;
  private final Consumer<List<SortedFile>> onRetired;

  private final Consumer<DamagedRegion> onDamage;
  private final KnownDamage knownDamage;
  private final ByteBuffer compactionBuffer;

  private final DeadBytes deadBytes;
  private final ReclaimQueue reclaimQueue;
  private SortedFileSet fileSet;
  private long largestFileBytes;
  private boolean wasTight;
  private long nextNumber;

  /** A sort writes a live version whole, even if it has been trimmed since its appends. */
  private long trimmedUpToAppend = CopyVersion.NO_APPEND;

  private @Nullable Compaction compaction;

  /**
   * Starts from a recovered file set.
   *
   * @param catalog says which versions are dead
   * @param onRetired is given the files that have just left the set
   * @param onDamage is given the damage that a compaction or a count of dead bytes finds
   */
  public Compactor(
      Disk disk,
      SortedFileSettings settings,
      SortedFileSet fileSet,
      DeadBytes deadBytes,
      SegmentCatalog catalog,
      Consumer<List<SortedFile>> onRetired,
      Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.settings = settings;

    this.fileSet = fileSet;
    this.catalog = catalog;
    this.onRetired = onRetired;
    this.onDamage =
        damage -> {
          markDamaged(damage);
          onDamage.accept(damage);
        };
    this.compactionBuffer = ByteBuffer.allocateDirect(settings.bufferBytes());
    this.knownDamage = new KnownDamage(catalog);
    this.deadBytes = deadBytes;
    this.reclaimQueue = new ReclaimQueue(deadBytes, knownDamage);
    this.largestFileBytes = fileSet.largestFileBytes();
    fileSet.files().forEach(reclaimQueue::add);
    this.nextNumber = fileSet.files().stream().mapToLong(SortedFile::number).max().orElse(0) + 1;
  }

  public SortedFileSet fileSet() {
    return fileSet;
  }

  public DeadBytes deadBytes() {
    return deadBytes;
  }

  public long largestFileBytes() {
    return largestFileBytes;
  }

  /**
   * Writes a run of the catalog's last appends, if any is live, and returns the file that has it.
   */
  public Optional<SortedFile> add(
      UnsortedBatches unsortedBatches,
      Optional<JournalFileMap> finished,
      DiskUsage usage,
      ByteBuffer buffer) {
    unsortedBatches.dropDead(catalog);
    long liveBytes = unsortedBatches.liveBytes();
    if (liveBytes == 0) {
      return Optional.empty();
    }
    long keepableBytes = finished.map(unsortedBatches::keepableBytesIn).orElse(0L);
    Optional<RetainedJournalFile> retainedFile =
        finished
            .flatMap(this::retainable)
            .filter(
                file ->
                    keepableBytes > 0
                        && JournalFileMap.isWorthKeeping(keepableBytes, file.sizeBytes()));
    // Trying in vain would use up the space that the journal needs.
    if (liveBytes - (retainedFile.isPresent() ? keepableBytes : 0) > disk.freeBytes()) {
      throw new DiskFullException("There is no room for a sorted file.");
    }
    AppendSpan span =
        new AppendSpan(catalog.appends() - unsortedBatches.appends(), catalog.appends());
    Optional<SortedFile> growing =
        retainedFile.isPresent() ? Optional.empty() : fileWithRoomFor(liveBytes, usage);
    SortedFileWriter writer =
        growing
            .map(file -> SortedFileWriter.appendTo(disk, settings, file, buffer))
            .orElseGet(() -> newWriter(buffer));
    try {
      unsortedBatches.writeLive(writer, finished.filter(map -> retainedFile.isPresent()));
      SortedFile written = writer.finish(0, span, retainedFile).orElseThrow();
      SortedFile added = growing.map(file -> file.plus(written)).orElse(written);
      updateFileSet(added.span(), Optional.of(added));
      if (trimmedUpToAppend >= span.first()) {
        addDeadBytes(added, liveBytes);
      }
      return Optional.of(added);
    } catch (DiskFullException e) {
      writer.abort();
      throw e;
    }
  }

  /** Some of the version's records have died. */
  public void onTrimmed(CopyVersion version) {
    trimmedUpToAppend = Math.max(trimmedUpToAppend, version.lastAppend());
    onDead(version);
  }

  /** How a version is spread over the files of its extents is unknown, so each may hold it all. */
  public void onDead(CopyVersion version) {
    if (!version.isEmpty()) {
      for (AppendSpan extent : version.extents()) {
        fileSet.during(extent).forEach(file -> addDeadBytes(file, version.storedBytes()));
      }
    }
  }

  /**
   * Keeps a damaged file out of compactions, until it can be rewritten without losing a live
   * record.
   */
  public void markDamaged(DamagedRegion damage) {
    AppendSpan span = damage.unreadableSpan().span();
    for (SortedFile file : fileSet.during(span)) {
      if (file.number() == damage.file()) {
        knownDamage.add(damage);
        updateFileSet(file.span(), Optional.of(file.asDamaged()));
      }
    }
  }

  /** Whether some file may be worth writing again for the space that it would free. */
  public boolean mayFreeSpace(DiskUsage usage) {
    CompactionPolicy policy = policyFor(usage);
    return reclaimQueue
        .nextToCount(policy)
        .or(() -> reclaimQueue.nextToRewrite(policy))
        .isPresent();
  }

  /** Takes one step of compaction, and says whether there was one to take. */
  public boolean step(DiskUsage usage) {
    try {
      if (compaction == null) {
        return beginNextTask(policyFor(usage));
      }
      continueCompaction(compaction);
      return true;
    } catch (DiskFullException e) {
      abortCompaction();
      return false;
    }
  }

  private Optional<SortedFile> fileWithRoomFor(long bytes, DiskUsage usage) {
    List<SortedFile> files = fileSet.files();
    return Optional.ofNullable(files.isEmpty() ? null : files.getLast())
        .filter(file -> compaction == null || compaction.span().end() < file.span().end())
        .filter(file -> policyFor(usage).mayGrow(file, bytes))
        .filter(file -> SortedFileReader.looksWhole(disk, file));
  }

  /**
   * A truncated or missing journal file is not retained, since the write buffer still has what it
   * lost.
   */
  private Optional<RetainedJournalFile> retainable(JournalFileMap map) {
    try (DiskFile file = disk.open(FileKind.JOURNAL.fileName(map.number()))) {
      return Optional.of(new RetainedJournalFile(map.number(), file.size()))
          .filter(retainedFile -> retainedFile.sizeBytes() >= map.bytes());
    }
  }

  /** Gives back the space of the compaction that is under way, if any. */
  public void abortCompaction() {
    if (compaction != null) {
      compaction.abort();
      compaction = null;
    }
  }

  /** A tight disk lowers the thresholds, so the files that were passed over are looked at again. */
  private CompactionPolicy policyFor(DiskUsage usage) {
    if (usage.isTight() && !wasTight) {
      fileSet.files().forEach(reclaimQueue::add);
    }
    wasTight = usage.isTight();
    return new CompactionPolicy(settings, usage, deadBytes);
  }

  private boolean beginNextTask(CompactionPolicy policy) {
    Optional<SortedFile> uncounted = reclaimQueue.nextToCount(policy);
    if (uncounted.isPresent()) {
      countDeadBytes(uncounted.get());
      return true;
    }
    Optional<SortedFile> wasteful =
        reclaimQueue.nextToRewrite(policy).or(() -> policy.lastResort(fileSet.files()));
    if (wasteful.isEmpty()) {
      policy
          .nextCompaction(fileSet.files())
          .ifPresent(inputs -> begin(inputs, policy.mergesInPlace(inputs)));
      return compaction != null;
    }
    SortedFile file = wasteful.get();
    if (file.damaged() || deadBytes.isExact(file)) {
      begin(List.of(file), false);
    } else {
      countDeadBytes(file);
    }
    return true;
  }

  private void begin(List<SortedFile> inputs, boolean inPlace) {
    SortedFile first = inputs.getFirst();
    if (inPlace && SortedFileReader.looksWhole(disk, first)) {
      var output = SortedFileWriter.appendTo(disk, settings, first, compactionBuffer);
      compaction = new Compaction(disk, settings, inputs, true, output, onDamage);
    } else {
      compaction =
          new Compaction(disk, settings, inputs, false, newWriter(compactionBuffer), onDamage);
    }
  }

  private void countDeadBytes(SortedFile file) {
    long dead = deadBytesIn(file);
    if (dead == file.bytes()) {
      replace(file.span(), Optional.empty());
    } else {
      deadBytes.setExact(file, dead);
      // The count may have found the file damaged.
      fileSet.during(file.span()).forEach(reclaimQueue::add);
    }
  }

  private long deadBytesIn(SortedFile file) {
    long dead = 0;
    try (var opened = new SortedFileReader(disk::openUncached, file.number(), onDamage)) {
      for (SortedRun run : file.runs()) {
        for (var blocks = opened.blocks(run); blocks.hasBlock(); blocks.advance()) {
          IndexEntry block = blocks.block();
          dead += catalog.isLiveBefore(block.versionId(), block.end()) ? 0 : block.length();
        }
      }
    }
    return dead;
  }

  /** A compaction that meets damage still reads to the end, to find any other damage. */
  private void continueCompaction(Compaction running) {
    if (!running.step(catalog, settings.stepBytes())) {
      return;
    }
    List<SortedFile> inputs = fileSet.during(running.span());
    // A merge in place would leave the damage on the disk.
    if (inputs.stream()
        .allMatch(file -> running.isInPlace() ? !file.damaged() : knownDamage.isHarmless(file))) {
      // Versions that died while the compaction ran may have been copied already.
      long bound = inputs.stream().mapToLong(deadBytes::atMost).sum();
      Optional<SortedFile> output = running.finish();
      compaction = null;
      if (running.isInPlace()) {
        inputs.forEach(deadBytes::forget);
        updateFileSet(running.span(), output);
      } else {
        replace(running.span(), output);
      }
      output.ifPresent(file -> addDeadBytes(file, bound));
    } else {
      abortCompaction();
    }
  }

  private void replace(AppendSpan span, Optional<SortedFile> replacement) {
    List<SortedFile> retired = fileSet.during(span);
    updateFileSet(span, replacement);
    retired.forEach(deadBytes::forget);
    retired.forEach(knownDamage::onRetired);
    onRetired.accept(retired);
  }

  private void addDeadBytes(SortedFile file, long bytes) {
    deadBytes.raise(file, bytes);
    reclaimQueue.add(file);
  }

  private void updateFileSet(AppendSpan span, Optional<SortedFile> replacement) {
    List<SortedFile> replaced = fileSet.during(span);
    fileSet = fileSet.with(span, replacement);
    replaced.forEach(reclaimQueue::remove);
    replacement.ifPresent(reclaimQueue::add);
    largestFileBytes =
        replaced.stream().anyMatch(file -> file.sizeBytes() == largestFileBytes)
            ? fileSet.largestFileBytes()
            : Math.max(largestFileBytes, replacement.map(SortedFile::sizeBytes).orElse(0L));
  }

  private SortedFileWriter newWriter(ByteBuffer buffer) {
    return SortedFileWriter.create(disk, settings, nextNumber++, buffer);
  }
}
