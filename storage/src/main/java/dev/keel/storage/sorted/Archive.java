package dev.keel.storage.sorted;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.storage.catalog.Catalog;
import dev.keel.storage.catalog.Edition;
import dev.keel.storage.catalog.Span;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.FileMap;
import dev.keel.storage.space.Space;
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
 * Keeps the shelf in order: adds files to it, merges them in tiers, and gets rid of what is dead.
 * It never deletes a file that has been on the shelf, since readers may still be using it.
 */
public final class Archive {

  private final Disk disk;
  private final SortedSettings settings;

  private final Catalog catalog;
  private final Consumer<List<SortedFile>> onRetired;

  private final Consumer<Damage> onDamage;
  private final Quarantine quarantine;
  private final ByteBuffer mergeBuffer;

  /** The files whose count of dead bytes is exact, since nothing in them has died since. */
  private final Set<SortedFile> surveyed = new HashSet<>();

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

    this.shelf = shelf;
    this.catalog = catalog;
    this.onRetired = onRetired;
    this.onDamage =
        damage -> {
          condemn(damage);
          onDamage.accept(damage);
        };
    this.mergeBuffer = ByteBuffer.allocateDirect(settings.bufferBytes());
    this.quarantine = new Quarantine(catalog);
    this.nextNumber = shelf.files().stream().mapToLong(SortedFile::number).max().orElse(0) + 1;
  }

  public Shelf shelf() {
    return shelf;
  }

  /** Writes the newest file, which covers the catalog's last appends, or leaves none. */
  public Optional<SortedFile> add(Runs runs, Optional<FileMap> finished, ByteBuffer buffer) {
    runs.dropDead(catalog);
    long liveBytes = runs.liveBytes();
    if (liveBytes == 0) {
      return Optional.empty();
    }
    long keepableBytes = finished.map(runs::keepableBytesIn).orElse(0L);
    Optional<Annex> annex =
        finished
            .flatMap(this::annexOf)
            .filter(
                file ->
                    keepableBytes > 0 && FileMap.isWorthKeeping(keepableBytes, file.sizeBytes()));
    // Trying in vain would use up the room that the journal needs.
    if (liveBytes - (annex.isPresent() ? keepableBytes : 0) > disk.freeBytes()) {
      throw new DiskFullException("There is no room for a sorted file.");
    }
    Span span = new Span(catalog.appends() - runs.appends(), catalog.appends());
    SortedFileWriter writer = newWriter(buffer);
    try {
      runs.writeLive(writer, finished.filter(map -> annex.isPresent()));
      Optional<SortedFile> added = writer.finish(0, span, annex);
      shelf = shelf.with(span, added.stream().toList());
      return added;
    } catch (DiskFullException e) {
      writer.abandon();
      throw e;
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

  /** Whether some file may be worth writing again for the room that it would free. */
  public boolean mayFreeSpace(Space space) {
    MergePolicy policy = new MergePolicy(settings, space);
    return find(file -> needsSurvey(file, policy) || needsRewrite(file, policy)).isPresent();
  }

  /** Does a little of whatever needs doing, and says whether it could. */
  public boolean tidy(Space space) {
    try {
      if (merge == null) {
        return beginSomething(new MergePolicy(settings, space));
      }
      continueMerge(merge);
      return true;
    } catch (DiskFullException e) {
      abandonMerge();
      return false;
    }
  }

  /** A file that has been cut short or removed is no annex, for memory still has what it lost. */
  private Optional<Annex> annexOf(FileMap map) {
    try (DiskFile file = disk.open(FileKind.JOURNAL.fileName(map.number()))) {
      return Optional.of(new Annex(map.number(), file.size()))
          .filter(annex -> annex.sizeBytes() >= map.bytes());
    }
  }

  private void abandonMerge() {
    if (merge != null) {
      merge.abandon();
      merge = null;
    }
  }

  private boolean beginSomething(MergePolicy policy) {
    Optional<SortedFile> doubtful = find(file -> needsSurvey(file, policy));
    if (doubtful.isPresent()) {
      survey(doubtful.get());
      return true;
    }
    find(file -> needsRewrite(file, policy))
        .map(List::of)
        .or(() -> policy.nextMerge(shelf.files()))
        .ifPresent(
            inputs -> merge = new Merge(disk, settings, inputs, newWriter(mergeBuffer), onDamage));
    return merge != null;
  }

  private boolean needsSurvey(SortedFile file, MergePolicy policy) {
    return policy.needsSurvey(file) && !surveyed.contains(file);
  }

  private boolean needsRewrite(SortedFile file, MergePolicy policy) {
    boolean wanted =
        file.damaged()
            ? quarantine.isHarmless(file)
            : policy.needsRewrite(file) && surveyed.contains(file);
    return wanted && policy.hasRoomToRewrite(file);
  }

  private void survey(SortedFile file) {
    long deadBytes = deadBytesIn(file);
    if (deadBytes == file.bytes()) {
      replace(file.span(), Optional.empty());
    } else {
      change(file.span(), same -> same.withDeadBytesAtMost(deadBytes));
      surveyed.addAll(shelf.during(file.span()));
    }
  }

  private long deadBytesIn(SortedFile file) {
    long deadBytes = 0;
    try (OpenFile opened = new OpenFile(disk::openUncached, file, onDamage)) {
      for (OpenFile.Walk walk = opened.walk(); walk.hasBlock(); walk.advance()) {
        deadBytes += catalog.isLive(walk.block().edition()) ? 0 : walk.block().length();
      }
    }
    return deadBytes;
  }

  /** A merge that meets damage still reads to the end, which finds all the rest of it. */
  private void continueMerge(Merge running) {
    if (!running.step(catalog, settings.stepBytes())) {
      return;
    }
    List<SortedFile> inputs = shelf.during(running.span());
    if (inputs.stream().allMatch(quarantine::isHarmless)) {
      // Editions that died while the merge ran may have been copied already.
      long bound = inputs.stream().mapToLong(SortedFile::deadBytesAtMost).sum();
      Optional<SortedFile> output = running.finish();
      merge = null;
      replace(running.span(), output.map(file -> file.withDeadBytesAtMost(bound)));
    } else {
      abandonMerge();
    }
  }

  private void replace(Span span, Optional<SortedFile> replacement) {
    List<SortedFile> retired = shelf.during(span);
    shelf = shelf.with(span, replacement.stream().toList());
    retired.forEach(surveyed::remove);
    onRetired.accept(retired);
    retired.forEach(quarantine::onRetired);
  }

  private Optional<SortedFile> find(Predicate<SortedFile> test) {
    return shelf.files().stream().filter(test).findFirst();
  }

  private void change(Span span, UnaryOperator<SortedFile> how) {
    shelf.during(span).forEach(surveyed::remove);
    shelf = shelf.with(span, shelf.during(span).stream().map(how).toList());
  }

  private SortedFileWriter newWriter(ByteBuffer buffer) {
    return new SortedFileWriter(disk, settings, nextNumber++, buffer);
  }
}
