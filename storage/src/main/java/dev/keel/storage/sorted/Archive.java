package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Copy;
import dev.keel.storage.catalog.Span;
import dev.keel.storage.format.DamageException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shelf in order: adds files to it, merges them in tiers, and gets rid of what is dead.
 * It never deletes a file that has been on the shelf, since readers may still be using it.
 */
public final class Archive {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);

  private final Disk disk;
  private final SortedSettings settings;
  private final MergePolicy policy;
  private final Catalog catalog;
  private final Consumer<List<SortedFile>> onRetired;

  /** Files with damaged blocks stay as they are, for what can be read, until all of it is dead. */
  private final Set<String> damaged = new HashSet<>();

  private Shelf shelf;
  private long nextNumber;
  private @Nullable Merge merge;

  /**
   * Takes over a shelf.
   *
   * @param catalog says which segments are deleted
   * @param onRetired hears of files that have just left the shelf
   */
  public Archive(
      Disk disk,
      SortedSettings settings,
      Shelf shelf,
      Catalog catalog,
      Consumer<List<SortedFile>> onRetired) {
    this.disk = disk;
    this.settings = settings;
    this.policy = new MergePolicy(settings);
    this.shelf = shelf;
    this.catalog = catalog;
    this.onRetired = onRetired;
    this.nextNumber = shelf.files().stream().mapToLong(SortedFile::number).max().orElse(0) + 1;
  }

  public Shelf shelf() {
    return shelf;
  }

  /** Writes the newest file, from each segment's batches of that span. */
  public void add(Span span, Map<SegmentId, List<Batch>> runs) {
    List<SegmentId> live =
        runs.keySet().stream()
            .filter(segment -> !catalog.isDeleted(segment))
            .sorted(Extent.SEGMENT_ORDER)
            .toList();
    if (!live.isEmpty()) {
      SortedFileWriter writer = newWriter();
      live.forEach(segment -> writer.add(segment, requireNonNull(runs.get(segment))));
      shelf = shelf.with(span, writer.finish(0, span).stream().toList());
    }
  }

  /** Nothing says how a copy is spread over the files of its span, so each may hold all of it. */
  public void onDeleted(Copy copy) {
    if (!copy.isEmpty()) {
      List<SortedFile> charged =
          shelf.during(copy.span()).stream()
              .map(file -> file.withDeadBytesAtMost(file.deadBytesAtMost() + copy.storedBytes()))
              .toList();
      shelf = shelf.with(copy.span(), charged);
    }
  }

  /** Whether some file may be half dead. */
  public boolean mayFreeSpace() {
    return shelf.files().stream().anyMatch(MergePolicy::needsSurvey);
  }

  /** Does a little of whatever needs doing, and says whether there was anything. */
  public boolean tidy() {
    if (merge != null) {
      continueMerge(merge);
      return true;
    }
    Optional<SortedFile> doubtful =
        shelf.files().stream().filter(MergePolicy::needsSurvey).findFirst();
    if (doubtful.isPresent()) {
      survey(doubtful.get());
      return true;
    }
    policy.nextMerge(shelf.files(), this::isSound).ifPresent(this::beginMerge);
    return merge != null;
  }

  private void survey(SortedFile file) {
    long deadBytes = 0;
    try (OpenFile opened = new OpenFile(disk, file)) {
      for (OpenFile.Walk walk = opened.walk(); walk.hasBlock(); walk.advance()) {
        deadBytes += catalog.isDeleted(walk.block().segment()) ? walk.block().length() : 0;
      }
    } catch (DamageException e) {
      noteDamage(e);
    }
    if (deadBytes == file.bytes()) {
      replace(file.span(), Optional.empty());
    } else if (!isSound(file)) {
      // Just under the bar, so that the next deletion brings another survey.
      setDeadBytes(file, (file.bytes() - 1) / 2);
    } else {
      setDeadBytes(file, deadBytes);
      if (MergePolicy.needsRewrite(file, deadBytes)) {
        beginMerge(List.of(file));
      }
    }
  }

  private void setDeadBytes(SortedFile file, long bytes) {
    shelf = shelf.with(file.span(), List.of(file.withDeadBytesAtMost(bytes)));
  }

  private void beginMerge(List<SortedFile> inputs) {
    merge = new Merge(disk, inputs, newWriter());
  }

  private void continueMerge(Merge running) {
    try {
      if (!running.step(catalog, settings.stepBytes())) {
        return;
      }
    } catch (DamageException e) {
      noteDamage(e);
      running.abandon();
      merge = null;
      return;
    }
    merge = null;
    // Segments that were deleted while the merge ran may have been copied already.
    long bound = shelf.during(running.span()).stream().mapToLong(SortedFile::deadBytesAtMost).sum();
    replace(running.span(), running.finish().map(file -> file.withDeadBytesAtMost(bound)));
  }

  private void replace(Span span, Optional<SortedFile> replacement) {
    List<SortedFile> retired = shelf.during(span);
    shelf = shelf.with(span, replacement.stream().toList());
    onRetired.accept(retired);
  }

  private boolean isSound(SortedFile file) {
    return damaged.isEmpty() || !damaged.contains(file.name());
  }

  private void noteDamage(DamageException e) {
    if (damaged.add(e.file())) {
      LOG.error("{} It will not be merged.", e.getMessage());
    }
  }

  private SortedFileWriter newWriter() {
    return new SortedFileWriter(disk, settings, nextNumber++);
  }
}
