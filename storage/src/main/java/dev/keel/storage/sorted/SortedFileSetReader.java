package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.CopyVersionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds batches in sorted files, keeping only the most recently used files open. It blocks. */
public final class SortedFileSetReader {
  /** A read goes on into this many more files at most, so that none takes long. */
  private static final int FURTHER_FILES = 15;

  /** A block, in the file with that index. */
  private record Place(int file, SortedFileReader.Walk walk) {}

  private final Disk disk;
  private final int maxOpenFiles;
  private final Consumer<DamagedRegion> onDamage;
  private final SequencedMap<Long, SortedFileReader> open = new LinkedHashMap<>();

  public SortedFileSetReader(
      Disk disk, SortedFileSettings settings, Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.onDamage = onDamage;
    this.maxOpenFiles = settings.openFiles();
  }

  /** Reads on from the file that holds the first position wanted. Empty if none does. */
  public Optional<List<Batch>> read(
      List<SortedFile> files, CopyVersionId edition, BatchCollector collector) {
    Predicate<IndexEntry> test = orBeyond(edition, block -> block.end() > collector.from());
    locate(files, edition, test)
        .ifPresent(
            first -> {
              boolean wantsMore = gather(first.walk(), edition, collector);
              int last = Math.min(first.file() + FURTHER_FILES, files.size() - 1);
              for (int next = first.file() + 1; wantsMore && next <= last; next++) {
                wantsMore = gather(open(files.get(next)).walkFrom(test), edition, collector);
              }
            });
    return Optional.of(collector.batches()).filter(batches -> !batches.isEmpty());
  }

  /** The position of the first batch in these files that is stamped at or after a time. */
  public Optional<Long> seek(List<SortedFile> files, CopyVersionId edition, long timestampMillis) {
    Predicate<IndexEntry> test =
        orBeyond(edition, block -> block.lastTimestampMillis() >= timestampMillis);
    return locate(files, edition, test).stream()
        .flatMap(place -> place.walk().batches().stream())
        .filter(batch -> batch.timestampMillis() >= timestampMillis)
        .map(Batch::position)
        .findFirst();
  }

  public void forget(SortedFile file) {
    SortedFileReader forgotten = open.remove(file.number());
    if (forgotten != null) {
      forgotten.close();
    }
  }

  /** Says whether the reading has taken all that the file has of the edition, and wants more. */
  private static boolean gather(
      SortedFileReader.Walk walk, CopyVersionId edition, BatchCollector collector) {
    for (; walk.isAt(edition); walk.advance()) {
      if (!collector.offer(walk.batches())) {
        return false;
      }
    }
    return true;
  }

  private static Predicate<IndexEntry> orBeyond(
      CopyVersionId edition, Predicate<IndexEntry> farEnough) {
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
      List<SortedFile> files, CopyVersionId edition, Predicate<IndexEntry> test) {
    Optional<Integer> earliest = Optional.empty();
    int low = 0;
    int high = files.size();
    int middle = high / 2;
    int probe = middle;
    while (low < high) {
      SortedFileReader.Walk walk = open(files.get(probe)).walkFrom(test);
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

  private SortedFileReader open(SortedFile file) {
    SortedFileReader opened = open.get(file.number());
    if (opened == null) {
      if (open.size() == maxOpenFiles) {
        open.pollFirstEntry().getValue().close();
      }
      opened = new SortedFileReader(disk::open, file, onDamage);
    }
    open.putLast(file.number(), opened);
    return opened;
  }
}
