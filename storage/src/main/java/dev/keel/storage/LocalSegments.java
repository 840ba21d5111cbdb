package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Loop;
import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.catalog.SegmentCopy;
import dev.keel.storage.catalog.UnreadableSpan;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.ChangeEncoder;
import dev.keel.storage.journal.SegmentChange;
import dev.keel.storage.sorted.BatchCollector;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.sorted.SortedFileSet;
import dev.keel.storage.sorted.SortedFileSettings;
import dev.keel.storage.sorted.SortedRun;
import dev.keel.storage.space.DiskUsage;
import dev.keel.storage.space.FreeSpaceEstimate;
import dev.keel.storage.space.SortingReserve;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The data loop's index of this broker's segment copies. It serves reads from the write buffer, or
 * else from the sorted files.
 */
final class LocalSegments {
  /** Long enough that a load which comes and goes does not keep making new pages. */
  private static final Duration PAGES_IDLE_FOR = Duration.ofMinutes(1);

  private static final Failure NOT_HELD =
      Failure.refused(ErrorCode.MOVED, "This broker does not hold that part of the segment.");

  private final Loop data;
  private final ReadThreadPool readThreadPool;
  private final SegmentCatalog catalog;
  private final CatalogLoader catalogLoader;
  private final ChangeEncoder encoder;
  private final WriteBufferIndex writeBufferIndex;
  private final long overloadBytes;
  private final SortedFileSettings sorted;
  private final FreeSpaceEstimate freeSpace;
  private SortedFileSet fileSet;

  LocalSegments(
      Loop data,
      StorageSettings settings,
      Checkpoint from,
      WriteBuffer writeBuffer,
      ChangeEncoder encoder,
      ReadThreadPool readThreadPool,
      SortingReserve sortingReserve) {
    this.freeSpace = new FreeSpaceEstimate(sortingReserve);
    this.encoder = encoder;
    this.data = data;
    this.readThreadPool = readThreadPool;
    this.catalog = from.catalog();
    this.catalogLoader = new CatalogLoader(data, catalog, readThreadPool);
    this.writeBufferIndex = new WriteBufferIndex(writeBuffer, settings, catalog.appends());
    this.overloadBytes = settings.overloadBytes();

    this.sorted = settings.sorted();
    this.fileSet = from.fileSet();
  }

  /** Any thread may call this, once the recovery is over. */
  void start() {
    data.execute(() -> data.every(PAGES_IDLE_FOR, writeBufferIndex::dropIdlePages));
  }

  SegmentCopy copy(SegmentId segment) {
    return catalog.copy(segment);
  }

  long lowestKept(TopicId topic) {
    return catalog.lowestKept(topic.value());
  }

  boolean isEmpty() {
    return catalog.isEmpty();
  }

  CatalogLoader catalogLoader() {
    return catalogLoader;
  }

  List<SegmentId> damaged() {
    return catalog.damaged();
  }

  /** The segments whose current versions may have records in an unreadable span. */
  List<SegmentId> segmentsAffectedBy(UnreadableSpan unreadableSpan) {
    return catalog.versionsTouchedBy(unreadableSpan).stream()
        .filter(this::isCurrent)
        .map(CopyVersionId::segment)
        .toList();
  }

  boolean isOverloaded() {
    return writeBufferIndex.unsortedBytes() > overloadBytes;
  }

  FreeSpaceEstimate freeSpace() {
    return freeSpace;
  }

  /** Any loop may call this. See {@link FreeSpaceEstimate#onMeasured}. */
  void publishSpace(DiskUsage usage, long sortedBytes) {
    data.execute(() -> freeSpace.onMeasured(usage, sortedBytes));
  }

  /** Applies a change and, if it changed anything, adds it to the write buffer and returns true. */
  boolean apply(SegmentChange change, Bytes records) {
    long previous =
        change instanceof SegmentChange.Append
            ? copy(change.segment()).current().lastAppend()
            : CopyVersion.NO_APPEND;
    if (!catalog.apply(change)) {
      return false;
    }
    long address = encoder.encode(change, records);
    if (change instanceof SegmentChange.Append append) {
      writeBufferIndex.add(address, previous);
      freeSpace.onAppended(append.sizeBytes());
      int bytes = append.batch().batchBytes();
      if (sorted.looksWorthKeeping(bytes, catalog.appends() - previous)) {
        encoder.countKeepable(bytes);
      }
    }
    return true;
  }

  /**
   * Switches to a new sorted file set, which covers the write buffer below {@code sortedEnd}. Any
   * loop may call this.
   *
   * @param whenUnused runs, on some other loop, once nobody reads the {@code retired} files
   */
  void publish(SortedFileSet next, long sortedEnd, List<SortedFile> retired, Runnable whenUnused) {
    data.execute(
        () -> {
          fileSet = next;
          writeBufferIndex.onSorted(sortedEnd);
          if (!retired.isEmpty()) {
            readThreadPool.closeFiles(retired, whenUnused);
          }
        });
  }

  /**
   * Runs {@code task} on some other loop, once no read uses a file that had left the published sets
   * before this call. Any loop may call this.
   */
  void afterReads(Runnable task) {
    data.execute(() -> readThreadPool.closeFiles(List.of(), task));
  }

  void read(SegmentId segment, long from, long until, int maxBytes, Callback<List<Batch>> done) {
    BatchCollector collector = new BatchCollector(from, until, maxBytes);
    if (!catalog.isInMemory(segment)) {
      readArchived(segment, from, collector, done);
      return;
    }
    CopyVersion version = copy(segment).versionHolding(from).orElse(null);
    if (version == null) {
      done.fail(NOT_HELD);
      return;
    }
    CopyVersionId id = version.idIn(segment);
    if (writeBufferIndex.read(version, collector)) {
      done.ok(collector.batches());
    } else {
      List<SortedRun> runs = fileSet.runsDuring(version.extentHolding(from));
      readThreadPool.search(reader -> reader.read(runs, id, collector), done);
    }
  }

  void seek(SegmentId segment, long timestampMillis, Callback<Long> done) {
    if (!catalog.isInMemory(segment)) {
      seekArchived(segment, timestampMillis, done);
      return;
    }
    CopyVersion version = copy(segment).current();
    if (version.isEmpty() || version.lastTimestampMillis() < timestampMillis) {
      done.ok(version.end());
      return;
    }
    CopyVersionId id = version.idIn(segment);
    Optional<Long> inMemory =
        writeBufferIndex.first(version, batch -> batch.timestampMillis() >= timestampMillis);
    if (inMemory.isPresent() && isFirstOrFollowsOneInMemory(version, inMemory.get())) {
      done.ok(inMemory.get());
    } else {
      List<SortedRun> runs = fileSet.runsDuring(version.extentReaching(timestampMillis));
      readThreadPool.search(reader -> reader.seek(runs, id, timestampMillis, inMemory), done);
    }
  }

  /** All the records of an archived copy are in sorted files. */
  private void readArchived(
      SegmentId segment, long from, BatchCollector collector, Callback<List<Batch>> done) {
    SortedFileSet files = fileSet;
    catalogLoader.search(
        segment,
        (version, reader) ->
            version.holds(from)
                ? ReadThreadPool.resultOf(
                    reader.read(
                        files.runsDuring(version.extentHolding(from)),
                        version.idIn(segment),
                        collector))
                : Result.failed(NOT_HELD),
        (version, result) -> done.complete(result),
        done);
  }

  private void seekArchived(SegmentId segment, long timestampMillis, Callback<Long> done) {
    SortedFileSet files = fileSet;
    catalogLoader.search(
        segment,
        (version, reader) ->
            version.isEmpty() || version.lastTimestampMillis() < timestampMillis
                ? Result.ok(version.end())
                : ReadThreadPool.resultOf(
                    reader.seek(
                        files.runsDuring(version.extentReaching(timestampMillis)),
                        version.idIn(segment),
                        timestampMillis,
                        Optional.empty())),
        (version, found) -> done.complete(found),
        done);
  }

  private boolean isFirstOrFollowsOneInMemory(CopyVersion version, long position) {
    return position == version.start()
        || writeBufferIndex.first(version, batch -> batch.end() >= position).orElseThrow()
            < position;
  }

  private boolean isCurrent(CopyVersionId versionId) {
    return copy(versionId.segment()).current().idIn(versionId.segment()).equals(versionId);
  }
}
