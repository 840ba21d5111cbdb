package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Edition;
import dev.keel.storage.catalog.Span;
import dev.keel.storage.format.EditionId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the shelf in order: adds files to it, merges them in tiers, and gets rid of what is dead.
 * It never deletes a file that has been on the shelf, since readers may still be using it.
 */
public final class Archive {

  private final Disk disk;
  private final SortedSettings settings;
  private final MergePolicy policy;
  private final Catalog catalog;
  private final Consumer<List<SortedFile>> onRetired;

  private final Consumer<Damage> onDamage;
  private final Quarantine quarantine;

  private Shelf shelf;
  private long nextNumber;
  private @Nullable Merge merge;

  /**
   * Takes over a shelf.
   *
   * @param catalog says which editions are dead
   * @param onRetired hears of files that have just left the shelf
   * @param onDamage hears of the damage that a merge or a survey meets
   */
  public Archive(
      Disk disk,
      SortedSettings settings,
      Shelf shelf,
      Catalog catalog,
      Consumer<List<SortedFile>> onRetired,
      Consumer<Damage> onDamage) {
    this.disk = disk;
    this.settings = settings;
    this.policy = new MergePolicy(settings);
    this.shelf = shelf;
    this.catalog = catalog;
    this.onRetired = onRetired;
    this.onDamage =
        damage -> {
          condemn(damage);
          onDamage.accept(damage);
        };
    this.quarantine = new Quarantine(catalog);
    this.nextNumber = shelf.files().stream().mapToLong(SortedFile::number).max().orElse(0) + 1;
  }

  public Shelf shelf() {
    return shelf;
  }

  /** Writes the newest file, from each edition's batches of that span. */
  public void add(Span span, Map<EditionId, List<Batch>> runs) {
    List<EditionId> live = runs.keySet().stream().filter(catalog::isLive).sorted().toList();
    if (!live.isEmpty()) {
      SortedFileWriter writer = newWriter();
      live.forEach(edition -> writer.add(edition, requireNonNull(runs.get(edition))));
      shelf = shelf.with(span, writer.finish(0, span).stream().toList());
    }
  }

  /** Nothing says how an edition is spread over the files of its span, so each may hold it all. */
  public void onDead(Edition edition) {
    if (!edition.isEmpty()) {
      change(
          edition.span(),
          file -> file.withDeadBytesAtMost(file.deadBytesAtMost() + edition.storedBytes()));
    }
  }

  /** Keeps a file out of merges, until it can be written again without the damage. */
  public void condemn(Damage damage) {
    Span span = damage.hole().span();
    if (shelf.during(span).stream().anyMatch(file -> file.number() == damage.file())) {
      quarantine.add(damage);
      change(span, SortedFile::asDamaged);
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
    shelf.files().stream()
        .filter(file -> file.damaged() && quarantine.isHarmless(file))
        .findFirst()
        .map(List::of)
        .or(() -> policy.nextMerge(shelf.files()))
        .ifPresent(this::beginMerge);
    return merge != null;
  }

  private void survey(SortedFile file) {
    long deadBytes = deadBytesIn(file);
    change(file.span(), same -> same.withDeadBytesAtMost(deadBytes));
    if (deadBytes == file.bytes()) {
      replace(file.span(), Optional.empty());
    } else if (MergePolicy.needsRewrite(file, deadBytes) && quarantine.isHarmless(file)) {
      beginMerge(List.of(file));
    }
  }

  private long deadBytesIn(SortedFile file) {
    long deadBytes = 0;
    try (OpenFile opened = new OpenFile(disk, file, onDamage)) {
      for (OpenFile.Walk walk = opened.walk(); walk.hasBlock(); walk.advance()) {
        deadBytes += catalog.isLive(walk.block().edition()) ? 0 : walk.block().length();
      }
    }
    return deadBytes;
  }

  private void beginMerge(List<SortedFile> inputs) {
    merge = new Merge(disk, inputs, newWriter(), onDamage);
  }

  /** A merge that meets damage still reads to the end, which finds all the rest of it. */
  private void continueMerge(Merge running) {
    if (!running.step(catalog, settings.stepBytes())) {
      return;
    }
    merge = null;
    List<SortedFile> inputs = shelf.during(running.span());
    if (inputs.stream().allMatch(quarantine::isHarmless)) {
      // Editions that died while the merge ran may have been copied already.
      long bound = inputs.stream().mapToLong(SortedFile::deadBytesAtMost).sum();
      replace(running.span(), running.finish().map(file -> file.withDeadBytesAtMost(bound)));
    } else {
      running.abandon();
    }
  }

  private void replace(Span span, Optional<SortedFile> replacement) {
    List<SortedFile> retired = shelf.during(span);
    shelf = shelf.with(span, replacement.stream().toList());
    onRetired.accept(retired);
    retired.forEach(quarantine::onRetired);
  }

  private void change(Span span, UnaryOperator<SortedFile> how) {
    shelf = shelf.with(span, shelf.during(span).stream().map(how).toList());
  }

  private SortedFileWriter newWriter() {
    return new SortedFileWriter(disk, settings, nextNumber++);
  }
}
