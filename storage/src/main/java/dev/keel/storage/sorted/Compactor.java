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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the sorted file set: adds files, runs tiered compaction, and reclaims the space of
 * deleted records. It never deletes a file that has been in the set, since readers may still be
 * using it.
 */
public final class Compactor {

  private final Disk disk;
  private final SortedFileSettings settings;

  private final SegmentCatalog catalog;
  private final Consumer<List<SortedFile>> onRetired;

  private final Consumer<DamagedRegion> onDamage;
  private final KnownDamage knownDamage;
  private final ByteBuffer compactionBuffer;

  /** The files whose count of dead bytes is exact, since nothing in them has died since. */
  private final Set<SortedFile> counted = new HashSet<>();

  private SortedFileSet fileSet;
  private long nextNumber;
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
    this.nextNumber = fileSet.files().stream().mapToLong(SortedFile::number).max().orElse(0) + 1;
  }

  public SortedFileSet fileSet() {
    return fileSet;
  }

  /** Writes the newest file, which covers the catalog's last appends, or leaves none. */
  public Optional<SortedFile> add(
      UnsortedBatches unsortedBatches, Optional<JournalFileMap> finished, ByteBuffer buffer) {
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
    SortedFileWriter writer = newWriter(buffer);
    try {
      unsortedBatches.writeLive(writer, finished.filter(map -> retainedFile.isPresent()));
      Optional<SortedFile> added = writer.finish(0, span, retainedFile);
      fileSet = fileSet.with(span, added.stream().toList());
      return added;
    } catch (DiskFullException e) {
      writer.abort();
      throw e;
    }
  }

  /** How a version is spread over the files of its span is unknown, so each may hold all of it. */
  public void onDead(CopyVersion version) {
    if (!version.isEmpty()) {
      change(
          version.span(),
          file -> file.withDeadBytesAtMost(file.deadBytesAtMost() + version.storedBytes()));
    }
  }

  /**
   * Keeps a damaged file out of compactions, until it can be rewritten without losing a live
   * record.
   */
  public void markDamaged(DamagedRegion damage) {
    AppendSpan span = damage.unreadableSpan().span();
    if (fileSet.during(span).stream().anyMatch(file -> file.number() == damage.file())) {
      knownDamage.add(damage);
      change(span, SortedFile::asDamaged);
    }
  }

  /** Whether some file may be worth writing again for the space that it would free. */
  public boolean mayFreeSpace(DiskUsage usage) {
    CompactionPolicy policy = new CompactionPolicy(settings, usage);
    return find(file -> needsDeadByteCount(file, policy) || needsRewrite(file, policy)).isPresent();
  }

  /** Takes one step of compaction, and says whether there was one to take. */
  public boolean step(DiskUsage usage) {
    try {
      if (compaction == null) {
        return beginNextTask(new CompactionPolicy(settings, usage));
      }
      continueCompaction(compaction);
      return true;
    } catch (DiskFullException e) {
      abortCompaction();
      return false;
    }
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

  private void abortCompaction() {
    if (compaction != null) {
      compaction.abort();
      compaction = null;
    }
  }

  private boolean beginNextTask(CompactionPolicy policy) {
    Optional<SortedFile> uncounted = find(file -> needsDeadByteCount(file, policy));
    if (uncounted.isPresent()) {
      countDeadBytes(uncounted.get());
      return true;
    }
    find(file -> needsRewrite(file, policy))
        .map(List::of)
        .or(() -> policy.nextCompaction(fileSet.files()))
        .ifPresent(
            inputs ->
                compaction =
                    new Compaction(disk, settings, inputs, newWriter(compactionBuffer), onDamage));
    return compaction != null;
  }

  private boolean needsDeadByteCount(SortedFile file, CompactionPolicy policy) {
    return policy.needsDeadByteCount(file) && !counted.contains(file);
  }

  private boolean needsRewrite(SortedFile file, CompactionPolicy policy) {
    boolean wanted =
        file.damaged()
            ? knownDamage.isHarmless(file)
            : policy.needsRewrite(file) && counted.contains(file);
    return wanted && policy.hasSpaceToRewrite(file);
  }

  private void countDeadBytes(SortedFile file) {
    long deadBytes = deadBytesIn(file);
    if (deadBytes == file.bytes()) {
      replace(file.span(), Optional.empty());
    } else {
      change(file.span(), same -> same.withDeadBytesAtMost(deadBytes));
      counted.addAll(fileSet.during(file.span()));
    }
  }

  private long deadBytesIn(SortedFile file) {
    long deadBytes = 0;
    try (SortedFileReader opened = new SortedFileReader(disk::openUncached, file, onDamage)) {
      for (SortedFileReader.BlockIterator iterator = opened.blocks();
          iterator.hasBlock();
          iterator.advance()) {
        deadBytes += catalog.isLive(iterator.block().versionId()) ? 0 : iterator.block().length();
      }
    }
    return deadBytes;
  }

  /** A compaction that meets damage still reads to the end, to find any other damage. */
  private void continueCompaction(Compaction running) {
    if (!running.step(catalog, settings.stepBytes())) {
      return;
    }
    List<SortedFile> inputs = fileSet.during(running.span());
    if (inputs.stream().allMatch(knownDamage::isHarmless)) {
      // Versions that died while the compaction ran may have been copied already.
      long bound = inputs.stream().mapToLong(SortedFile::deadBytesAtMost).sum();
      Optional<SortedFile> output = running.finish();
      compaction = null;
      replace(running.span(), output.map(file -> file.withDeadBytesAtMost(bound)));
    } else {
      abortCompaction();
    }
  }

  private void replace(AppendSpan span, Optional<SortedFile> replacement) {
    List<SortedFile> retired = fileSet.during(span);
    fileSet = fileSet.with(span, replacement.stream().toList());
    retired.forEach(counted::remove);
    onRetired.accept(retired);
    retired.forEach(knownDamage::onRetired);
  }

  private Optional<SortedFile> find(Predicate<SortedFile> test) {
    return fileSet.files().stream().filter(test).findFirst();
  }

  private void change(AppendSpan span, UnaryOperator<SortedFile> how) {
    fileSet.during(span).forEach(counted::remove);
    fileSet = fileSet.with(span, fileSet.during(span).stream().map(how).toList());
  }

  private SortedFileWriter newWriter(ByteBuffer buffer) {
    return new SortedFileWriter(disk, settings, nextNumber++, buffer);
  }
}
