package dev.keel.storage;

import static dev.keel.protocol.Invariant.check;

import dev.keel.common.Bytes;
import dev.keel.storage.catalog.CopyVersion;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.WriteBuffer;
import dev.keel.storage.journal.SegmentChange;
import dev.keel.storage.sorted.BatchCollector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds a copy version's newest batches in the write buffer. The oldest batches are evicted first,
 * but never before they are in a sorted file, so no read needs the journal.
 *
 * <p>The index is a backward skip list with no state for each version. Each append has three links,
 * found by its append number: its address, the version's previous append, and a <i>skip</i> to the
 * version's last append in an earlier window of the broker's appends. So a search takes at most one
 * step for each window in memory, and then one for each append in a window.
 */
final class WriteBufferIndex {
  private static final int WINDOW_APPENDS = 256;
  private static final int ADDRESS = 0;
  private static final int PREVIOUS = 1;
  private static final int SKIP = 2;
  private static final int LINKS = 3;

  private final WriteBuffer writeBuffer;
  private final WriteBuffer links;
  private final long cacheBytes;
  private final long firstAppend;
  private long firstKept;
  private long endAppend;
  private long sortedEnd;

  WriteBufferIndex(WriteBuffer writeBuffer, StorageSettings settings, long firstAppend) {
    this.writeBuffer = writeBuffer;
    this.links = settings.newWriteBuffer();
    this.cacheBytes = settings.cacheBytes();
    this.firstAppend = firstAppend;
    this.firstKept = firstAppend;
    this.endAppend = firstAppend;
  }

  long unsortedBytes() {
    return writeBuffer.end() - sortedEnd;
  }

  /** Indexes the broker's next append, which follows {@code previous} in its copy version. */
  void add(long address, long previous) {
    boolean sameWindow =
        isKept(previous) && previous / WINDOW_APPENDS == endAppend / WINDOW_APPENDS;
    links.putLong(address);
    links.putLong(previous);
    links.putLong(sameWindow ? link(previous, SKIP) : previous);
    endAppend++;
    evict();
  }

  void onSorted(long address) {
    sortedEnd = address;
    evict();
  }

  void dropIdlePages() {
    writeBuffer.dropIdlePages();
    links.dropIdlePages();
  }

  /** Says whether the first batch that is wanted was here. */
  boolean read(CopyVersion version, BatchCollector collector) {
    AppendIterator walk = new AppendIterator(version, batch -> batch.end() > collector.from());
    while (walk.hasNext()) {
      long append = walk.next();
      BatchHeader header = header(append);
      if (!collector.wants(header.position(), header.recordBytes())) {
        break;
      }
      long records = link(append, ADDRESS) + SegmentChange.LONGEST_BYTES;
      collector.add(header.with(Bytes.wrap(writeBuffer.copy(records, header.recordBytes()))));
    }
    return !collector.batches().isEmpty();
  }

  /** The position of the first batch here that passes a test which all later ones pass too. */
  Optional<Long> first(CopyVersion version, Predicate<BatchHeader> test) {
    AppendIterator walk = new AppendIterator(version, test);
    return walk.hasNext() ? Optional.of(header(walk.next()).position()) : Optional.empty();
  }

  private void evict() {
    long keepFrom = Math.min(sortedEnd, writeBuffer.end() - cacheBytes);
    while (firstKept < endAppend && link(firstKept, ADDRESS) < keepFrom) {
      firstKept++;
    }
    writeBuffer.releaseBelow(keepFrom);
    links.releaseBelow(linkAddress(firstKept, ADDRESS));
  }

  private boolean isKept(long append) {
    return append >= firstKept;
  }

  private BatchHeader header(long append) {
    return BatchHeader.get(
        writeBuffer.view(link(append, ADDRESS) + SegmentChange.PREFIX_BYTES, BatchHeader.BYTES));
  }

  private long link(long append, int which) {
    return links.getLong(linkAddress(append, which));
  }

  private long linkAddress(long append, int which) {
    return ((append - firstAppend) * LINKS + which) * Long.BYTES;
  }

  /**
   * Iterates forward over a version's appends from the first that passes a test, though the links
   * all point backward.
   */
  private final class AppendIterator {
    private final Predicate<BatchHeader> test;

    /** Appends that are still to come, the earliest on top. There may be others between them. */
    private final Deque<Long> ahead = new ArrayDeque<>();

    private long lastReturned = CopyVersion.NO_APPEND;

    AppendIterator(CopyVersion version, Predicate<BatchHeader> test) {
      this.test = test;
      check(
          version.lastAppend() < endAppend, "the catalog names only appends that the journal had");
      goBack(version.lastAppend(), SKIP);
    }

    boolean hasNext() {
      return !ahead.isEmpty();
    }

    long next() {
      goBack(link(ahead.element(), PREVIOUS), PREVIOUS);
      lastReturned = ahead.pop();
      return lastReturned;
    }

    private void goBack(long from, int by) {
      for (long at = from;
          at > lastReturned && isKept(at) && test.test(header(at));
          at = link(at, by)) {
        ahead.push(at);
      }
    }
  }
}
