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

/** Finds batches across sorted files, with an LRU cache of open files. It blocks. */
public final class SortedFileSetReader {
  /** A read goes on into this many more runs at most, so that none takes long. */
  private static final int FURTHER_RUNS = 15;

  /** A block, in the run with that index. */
  private record BlockLocation(int run, SortedFileReader.BlockIterator iterator) {}

  private final Disk disk;
  private final int maxOpenFiles;
  private final Consumer<DamagedRegion> onDamage;
  private final SequencedMap<Long, SortedFileReader> open = new LinkedHashMap<>();
  private boolean metDamage;

  public SortedFileSetReader(
      Disk disk, SortedFileSettings settings, Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.onDamage =
        damage -> {
          metDamage = true;
          onDamage.accept(damage);
        };
    this.maxOpenFiles = settings.openFiles();
  }

  /** Reads on from the run that holds the first position wanted. Empty if none does. */
  public Optional<List<Batch>> read(
      List<SortedRun> runs, CopyVersionId versionId, BatchCollector collector) {
    Predicate<IndexEntry> test = orBeyond(versionId, block -> block.end() > collector.from());
    locate(runs, versionId, test)
        .ifPresent(
            first -> {
              boolean wantsMore = collect(first.iterator(), versionId, collector);
              int last = Math.min(first.run() + FURTHER_RUNS, runs.size() - 1);
              for (int next = first.run() + 1; wantsMore && next <= last; next++) {
                wantsMore = collect(blocksFrom(runs.get(next), test), versionId, collector);
              }
            });
    return Optional.of(collector.batches()).filter(batches -> !batches.isEmpty());
  }

  /**
   * The position of the first batch in these runs with at least this timestamp, or else {@code
   * later}. Empty if the search stepped over damage, which may have hidden an earlier batch.
   */
  public Optional<Long> seek(
      List<SortedRun> runs, CopyVersionId versionId, long timestampMillis, Optional<Long> later) {
    metDamage = false;
    Predicate<IndexEntry> test =
        orBeyond(versionId, block -> block.lastTimestampMillis() >= timestampMillis);
    return locate(runs, versionId, test).stream()
        .flatMap(place -> place.iterator().batches().stream())
        .filter(batch -> batch.timestampMillis() >= timestampMillis)
        .map(Batch::position)
        .findFirst()
        .or(() -> later)
        .filter(position -> !metDamage);
  }

  public void close(SortedFile file) {
    SortedFileReader forgotten = open.remove(file.number());
    if (forgotten != null) {
      forgotten.close();
    }
  }

  /** Says whether the collector has taken all that the run has of the version, and wants more. */
  private static boolean collect(
      SortedFileReader.BlockIterator iterator, CopyVersionId versionId, BatchCollector collector) {
    for (; iterator.isAt(versionId); iterator.advance()) {
      if (!collector.offer(iterator.batches())) {
        return false;
      }
    }
    return true;
  }

  private static Predicate<IndexEntry> orBeyond(
      CopyVersionId versionId, Predicate<IndexEntry> farEnough) {
    return block -> {
      int order = block.versionId().compareTo(versionId);
      return order > 0 || (order == 0 && farEnough.test(block));
    };
  }

  /**
   * Finds the version's first block that is {@code farEnough}, by a binary search of the runs that
   * steps over those in which the version has nothing, or nothing that can be found.
   */
  private Optional<BlockLocation> locate(
      List<SortedRun> runs, CopyVersionId versionId, Predicate<IndexEntry> test) {
    Optional<Integer> earliest = Optional.empty();
    int low = 0;
    int high = runs.size();
    int middle = high / 2;
    int probe = middle;
    while (low < high) {
      SortedFileReader.BlockIterator iterator = blocksFrom(runs.get(probe), test);
      if (iterator.follows(versionId)) {
        if (iterator.isAt(versionId)) {
          return Optional.of(new BlockLocation(probe, iterator));
        }
        low = probe + 1;
      } else if (iterator.isAt(versionId)) {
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
    return earliest.map(run -> new BlockLocation(run, blocksFrom(runs.get(run), test)));
  }

  private SortedFileReader.BlockIterator blocksFrom(SortedRun run, Predicate<IndexEntry> test) {
    SortedFileReader opened = open.get(run.file());
    if (opened == null) {
      if (open.size() == maxOpenFiles) {
        open.pollFirstEntry().getValue().close();
      }
      opened = new SortedFileReader(disk::open, run.file(), onDamage);
    }
    open.putLast(run.file(), opened);
    return opened.blocksFrom(run, test);
  }
}
