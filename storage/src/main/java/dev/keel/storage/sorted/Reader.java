package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.EditionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds batches in sorted files, keeping only the most recently used files open. It blocks. */
public final class Reader {
  /** A read goes on into this many more files at most, so that none takes long. */
  private static final int FURTHER_FILES = 15;

  /** A block, in the file with that index. */
  private record Place(int file, OpenFile.Walk walk) {}

  private final Disk disk;
  private final int maxOpenFiles;
  private final Consumer<Damage> onDamage;
  private final SequencedMap<Long, OpenFile> open = new LinkedHashMap<>();

  public Reader(Disk disk, SortedSettings settings, Consumer<Damage> onDamage) {
    this.disk = disk;
    this.onDamage = onDamage;
    this.maxOpenFiles = settings.openFiles();
  }

  /** Reads on from the file that holds the first position wanted. Empty if none does. */
  public Optional<List<Batch>> read(List<SortedFile> files, EditionId edition, Reading reading) {
    Predicate<Extent> test = orBeyond(edition, block -> block.end() > reading.from());
    locate(files, edition, test)
        .ifPresent(
            first -> {
              boolean wantsMore = gather(first.walk(), edition, reading);
              int last = Math.min(first.file() + FURTHER_FILES, files.size() - 1);
              for (int next = first.file() + 1; wantsMore && next <= last; next++) {
                wantsMore = gather(open(files.get(next)).walkFrom(test), edition, reading);
              }
            });
    return Optional.of(reading.batches()).filter(batches -> !batches.isEmpty());
  }

  /** The position of the first batch in these files that is stamped at or after a time. */
  public Optional<Long> seek(List<SortedFile> files, EditionId edition, long timestampMillis) {
    Predicate<Extent> test =
        orBeyond(edition, block -> block.lastTimestampMillis() >= timestampMillis);
    return locate(files, edition, test).stream()
        .flatMap(place -> place.walk().batches().stream())
        .filter(batch -> batch.timestampMillis() >= timestampMillis)
        .map(Batch::position)
        .findFirst();
  }

  public void forget(SortedFile file) {
    OpenFile forgotten = open.remove(file.number());
    if (forgotten != null) {
      forgotten.close();
    }
  }

  /** Says whether the reading has taken all that the file has of the edition, and wants more. */
  private static boolean gather(OpenFile.Walk walk, EditionId edition, Reading reading) {
    for (; walk.isAt(edition); walk.advance()) {
      if (!reading.offer(walk.batches())) {
        return false;
      }
    }
    return true;
  }

  private static Predicate<Extent> orBeyond(EditionId edition, Predicate<Extent> farEnough) {
    return block -> {
      int order = block.edition().compareTo(edition);
      return order > 0 || (order == 0 && farEnough.test(block));
    };
  }

  /**
   * Finds the edition's first block that is {@code farEnough}, by a binary search of the files that
   * steps over those in which the edition has nothing, or nothing that can be found.
   */
  private Optional<Place> locate(
      List<SortedFile> files, EditionId edition, Predicate<Extent> test) {
    Optional<Integer> earliest = Optional.empty();
    int low = 0;
    int high = files.size();
    int middle = high / 2;
    int probe = middle;
    while (low < high) {
      OpenFile.Walk walk = open(files.get(probe)).walkFrom(test);
      if (walk.follows(edition)) {
        if (walk.isAt(edition)) {
          return Optional.of(new Place(probe, walk));
        }
        low = probe + 1;
      } else if (walk.isAt(edition)) {
        earliest = Optional.of(probe);
        high = middle;
      } else if (++probe < high) {
        continue;
      } else {
        high = middle;
      }
      middle = (low + high) / 2;
      probe = middle;
    }
    return earliest.map(file -> new Place(file, open(files.get(file)).walkFrom(test)));
  }

  private OpenFile open(SortedFile file) {
    OpenFile opened = open.get(file.number());
    if (opened == null) {
      if (open.size() == maxOpenFiles) {
        open.pollFirstEntry().getValue().close();
      }
      opened = new OpenFile(disk::open, file, onDamage);
    }
    open.putLast(file.number(), opened);
    return opened;
  }
}
