package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.DamageException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** Finds batches in sorted files, keeping only the most recently used files open. It blocks. */
public final class Reader {
  private final Disk disk;
  private final int maxOpenFiles;
  private final SequencedMap<Long, OpenFile> open = new LinkedHashMap<>();

  public Reader(Disk disk, SortedSettings settings) {
    this.disk = disk;
    this.maxOpenFiles = settings.openFiles();
  }

  /** Reads from the one file that holds the first position wanted. Empty if none does. */
  public Optional<List<Batch>> read(List<SortedFile> files, SegmentId segment, Reading reading) {
    locate(files, segment, block -> block.end() > reading.from())
        .ifPresent(walk -> gather(walk, segment, reading));
    return Optional.of(reading.batches())
        .filter(batches -> !batches.isEmpty() && batches.getFirst().position() <= reading.from());
  }

  /** The position of the first batch in these files that is stamped at or after a time. */
  public Optional<Long> seek(List<SortedFile> files, SegmentId segment, long timestampMillis) {
    return locate(files, segment, block -> block.lastTimestampMillis() >= timestampMillis).stream()
        .flatMap(walk -> walk.batches().stream())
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

  private static void gather(OpenFile.Walk walk, SegmentId segment, Reading reading) {
    try {
      while (walk.isAt(segment) && reading.offer(walk.batches())) {
        walk.advance();
      }
    } catch (DamageException e) {
      // What lies before the damage is good. The next read will begin there, and fail.
      if (reading.batches().isEmpty()) {
        throw e;
      }
    }
  }

  /**
   * Finds the segment's first block that is {@code farEnough}, by a binary search of the files that
   * steps over those in which the segment has nothing.
   */
  private Optional<OpenFile.Walk> locate(
      List<SortedFile> files, SegmentId segment, Predicate<Extent> farEnough) {
    Predicate<Extent> test =
        block -> {
          int order = Extent.SEGMENT_ORDER.compare(block.segment(), segment);
          return order > 0 || (order == 0 && farEnough.test(block));
        };
    Optional<SortedFile> earliest = Optional.empty();
    int low = 0;
    int high = files.size();
    int middle = high / 2;
    int probe = middle;
    while (low < high) {
      OpenFile.Walk walk = open(files.get(probe)).walkFrom(test);
      if (walk.follows(segment)) {
        if (walk.isAt(segment)) {
          return Optional.of(walk);
        }
        low = probe + 1;
      } else if (walk.isAt(segment)) {
        earliest = Optional.of(files.get(probe));
        high = middle;
      } else if (++probe < high) {
        continue;
      } else {
        high = middle;
      }
      middle = (low + high) / 2;
      probe = middle;
    }
    return earliest.map(file -> open(file).walkFrom(test));
  }

  private OpenFile open(SortedFile file) {
    OpenFile opened = open.get(file.number());
    if (opened == null) {
      if (open.size() == maxOpenFiles) {
        open.pollFirstEntry().getValue().close();
      }
      opened = new OpenFile(disk, file);
    }
    open.putLast(file.number(), opened);
    return opened;
  }
}
