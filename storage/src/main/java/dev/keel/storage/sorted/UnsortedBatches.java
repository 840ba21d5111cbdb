package dev.keel.storage.sorted;

import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.catalog.SegmentCatalog;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.JournalFileMap;
import dev.keel.storage.journal.SegmentChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The batches in the write buffer that will form the next sorted run. They are ordered by a
 * counting sort and copied without being parsed, so that one cache miss need not wait for the last.
 */
public final class UnsortedBatches {
  private static final class Bucket {
    final CopyVersionId versionId;
    final int index;
    int batches;
    long bytes;
    boolean live = true;

    Bucket(CopyVersionId versionId, int index) {
      this.versionId = versionId;
      this.index = index;
    }
  }

  private final WriteBuffer writeBuffer;
  private final SortedFileSettings settings;
  private final IdentityHashMap<CopyVersion, Bucket> byVersion = new IdentityHashMap<>();
  private final List<Bucket> buckets = new ArrayList<>();

  // Each batch's bucket, its address and its size, in the order of appending.
  private int[] bucketOf = new int[1];
  private long[] addresses = new long[1];
  private int[] sizes = new int[1];
  private int count;
  private long appendedBytes;

  public UnsortedBatches(WriteBuffer writeBuffer, SortedFileSettings settings) {
    this.settings = settings;
    this.writeBuffer = writeBuffer;
  }

  /** Takes the broker's next append, which is at {@code address}. */
  public void add(CopyVersion version, SegmentChange.Append append, long address) {
    if (count == addresses.length) {
      bucketOf = Arrays.copyOf(bucketOf, 2 * count);
      addresses = Arrays.copyOf(addresses, 2 * count);
      sizes = Arrays.copyOf(sizes, 2 * count);
    }
    Bucket bucket = byVersion.get(version);
    if (bucket == null) {
      bucket = new Bucket(version.idIn(append.segment()), buckets.size());
      byVersion.put(version, bucket);
      buckets.add(bucket);
    }
    bucket.batches++;
    bucket.bytes += append.batch().batchBytes();
    bucketOf[count] = bucket.index;
    addresses[count] = address + SegmentChange.PREFIX_BYTES;
    sizes[count++] = append.batch().batchBytes();
    appendedBytes += append.sizeBytes();
  }

  public long appendedBytes() {
    return appendedBytes;
  }

  public void clear() {
    byVersion.clear();
    buckets.clear();
    count = 0;
    appendedBytes = 0;
  }

  int appends() {
    return count;
  }

  void dropDead(SegmentCatalog catalog) {
    buckets.forEach(bucket -> bucket.live = catalog.isLive(bucket.versionId));
  }

  long liveBytes() {
    return buckets.stream().filter(bucket -> bucket.live).mapToLong(bucket -> bucket.bytes).sum();
  }

  long keepableBytesIn(JournalFileMap map) {
    return IntStream.range(0, count)
        .filter(batch -> mayStayIn(map, batch) && buckets.get(bucketOf[batch]).live)
        .mapToLong(batch -> sizes[batch])
        .sum();
  }

  /**
   * The batches that may stay in the retained journal file are not written, but only pointed to.
   */
  void writeLive(SortedFileWriter writer, Optional<JournalFileMap> retained) {
    IntPredicate stays = batch -> retained.isPresent() && mayStayIn(retained.get(), batch);
    List<Bucket> sorted =
        buckets.stream().sorted(Comparator.comparing(bucket -> bucket.versionId)).toList();
    int[] order = orderFor(sorted);
    int from = 0;
    for (Bucket bucket : sorted) {
      int end = from + bucket.batches;
      while (from < end && bucket.live) {
        if (stays.test(order[from])) {
          writer.addWritten(indexEntryIn(retained.orElseThrow(), bucket.versionId, order[from++]));
        } else {
          from = writeBlock(bucket.versionId, order, from, end, writer, stays);
        }
      }
      from = end;
    }
  }

  private boolean mayStayIn(JournalFileMap map, int batch) {
    boolean readsWell =
        sizes[batch] >= settings.largeBatchBytes()
            || SortedFileSettings.isDense(buckets.get(bucketOf[batch]).bytes, map.bytes());
    return readsWell && map.holds(addresses[batch]);
  }

  private IndexEntry indexEntryIn(JournalFileMap map, CopyVersionId versionId, int batch) {
    long address = addresses[batch];
    BatchHeader header = header(batch);
    return new IndexEntry(
        versionId,
        header.end(),
        header.timestampMillis(),
        map.offsetOf(address),
        sizes[batch],
        OptionalInt.of(writeBuffer.checksum(address, sizes[batch])));
  }

  private BatchHeader header(int batch) {
    return BatchHeader.get(writeBuffer.view(addresses[batch], BatchHeader.BYTES));
  }

  /** The batches' indexes, bucket by bucket. */
  private int[] orderFor(List<Bucket> sorted) {
    int[] places = new int[sorted.size()];
    int place = 0;
    for (Bucket bucket : sorted) {
      places[bucket.index] = place;
      place += bucket.batches;
    }
    int[] order = new int[count];
    for (int batch = 0; batch < count; batch++) {
      order[places[bucketOf[batch]]++] = batch;
    }
    return order;
  }

  /** Returns where in the order the next block begins. */
  private int writeBlock(
      CopyVersionId versionId,
      int[] order,
      int from,
      int end,
      SortedFileWriter writer,
      IntPredicate stays) {
    int place = from;
    for (int bytes = 0;
        place < end && bytes < settings.blockBytes() && !stays.test(order[place]);
        place++) {
      int size = sizes[order[place]];
      writeBuffer.copyTo(writer.blockOf(versionId, size), addresses[order[place]], size);
      bytes += size;
    }
    BatchHeader last = header(order[place - 1]);
    writer.reached(last.end(), last.timestampMillis());
    return place;
  }
}
