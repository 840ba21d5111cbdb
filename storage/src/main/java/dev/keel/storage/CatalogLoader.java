package dev.keel.storage;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.CatalogFileSet;
import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.catalog.SegmentCopy;
import dev.keel.storage.catalog.Undeletions;
import dev.keel.storage.sorted.SortedFileSetReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Reads catalog files for the data loop on the read threads, and switches its catalog to the files
 * that the sorter writes.
 */
final class CatalogLoader {
  private static final int EVICTIONS_PER_TURN = 512;

  private final Loop data;
  private final SegmentCatalog catalog;
  private final ReadThreadPool readThreadPool;

  CatalogLoader(Loop data, SegmentCatalog catalog, ReadThreadPool readThreadPool) {
    this.data = data;
    this.catalog = catalog;
    this.readThreadPool = readThreadPool;
  }

  /** See {@link SegmentStore#load}. */
  void load(SegmentId segment, Callback<?> failed, Runnable task) {
    if (catalog.isInMemory(segment)) {
      task.run();
    } else {
      read(
          files -> files.find(segment),
          failed.delegateFailure(
              row -> {
                catalog.cache(row);
                task.run();
              }));
    }
  }

  /**
   * Finds the row of a segment that is not in memory, and searches its records on the same read
   * thread. So the answer is about the copy as it was at this call, as for a copy in memory.
   */
  <T> void search(
      SegmentId segment,
      BiFunction<CopyVersion, SortedFileSetReader, Result<T>> search,
      BiConsumer<CopyVersion, Result<T>> done,
      Callback<?> failed) {
    CatalogFileSet files = catalog.files();
    Undeletions undeletions = catalog.undeletionsOf(segment.topic());
    readThreadPool.search(
        reader -> {
          SegmentCopy row = undeletions.resolve(files.find(segment));
          return Optional.of(Map.entry(row, search.apply(row.current(), reader)));
        },
        failed.<Map.Entry<SegmentCopy, Result<T>>>delegateFailure(
            found -> {
              if (files.equals(catalog.files())) {
                catalog.cache(found.getKey());
              }
              done.accept(found.getKey().current(), found.getValue());
            }));
  }

  void segmentsAfter(SegmentId after, int limit, Callback<List<SegmentId>> done) {
    read(
        files -> files.rowsAfter(after, limit),
        done.delegateFailure(rows -> done.ok(catalog.segmentsAfter(after, limit, rows))));
  }

  /** Switches to new files, which have rows for {@code archived}. Any loop may call this. */
  void publish(CatalogFileSet files, List<SegmentCopy> archived) {
    data.execute(
        () -> {
          catalog.useFiles(files);
          evict(archived);
        });
  }

  /**
   * What was read from files that have been replaced meanwhile may be stale, so it is read again.
   */
  private <T> void read(Function<CatalogFileSet, T> reading, Callback<T> done) {
    CatalogFileSet files = catalog.files();
    readThreadPool.search(
        unused -> Optional.of(reading.apply(files)),
        result -> {
          if (files.equals(catalog.files())) {
            done.complete(result);
          } else {
            read(reading, done);
          }
        });
  }

  private void evict(List<SegmentCopy> archived) {
    int now = Math.min(archived.size(), EVICTIONS_PER_TURN);
    archived.subList(0, now).forEach(catalog::evictIfUnchanged);
    if (now < archived.size()) {
      data.execute(() -> evict(archived.subList(now, archived.size())));
    }
  }
}
