package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.format.FileKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes one run, in a new sorted file or at the end of one, from batches given in order of version
 * and then of position.
 */
final class SortedFileWriter {
  private final Disk disk;
  private final SortedFileSettings settings;
  private final long number;
  private final DiskFile file;
  private final long startOffset;
  private final ChunkWriter out;
  private final List<IndexEntry> page = new ArrayList<>();
  private final List<IndexEntry> root = new ArrayList<>();
  private @Nullable CopyVersionId lastVersionId;

  private ByteBuffer block;
  private long lastEnd;
  private long lastTimestampMillis;

  private long flushedOffset;
  private long bytes;
  private long shortBlockBytes;

  private SortedFileWriter(
      Disk disk, SortedFileSettings settings, long number, long startOffset, ByteBuffer buffer) {
    this.disk = disk;
    this.settings = settings;
    this.number = number;
    this.startOffset = startOffset;
    this.flushedOffset = startOffset;
    this.file = disk.openUncached(FileKind.SORTED.fileName(number));
    this.out = new ChunkWriter(file, startOffset, buffer);
    this.block = ByteBuffer.allocate(2 * settings.blockBytes());
  }

  static SortedFileWriter create(
      Disk disk, SortedFileSettings settings, long number, ByteBuffer buffer) {
    var writer = new SortedFileWriter(disk, settings, number, 0, buffer);
    FileKind.SORTED.writeHeader(writer.out, number);
    return writer;
  }

  /**
   * Begins on a new page, so that nothing which readers or a checkpoint rely on is written again.
   */
  static SortedFileWriter appendTo(
      Disk disk, SortedFileSettings settings, SortedFile sorted, ByteBuffer buffer) {
    long offset = Math.ceilDiv(sorted.endOffset(), settings.pageBytes()) * settings.pageBytes();
    var writer = new SortedFileWriter(disk, settings, sorted.number(), offset, buffer);
    // A crash may have left runs that no checkpoint names.
    writer.file.truncate(offset);
    return writer;
  }

  /**
   * Where to put so many bytes of a version's batches, before saying what they {@link #reached}.
   */
  ByteBuffer blockOf(CopyVersionId versionId, int bytes) {
    moveTo(versionId);
    if (block.remaining() < bytes) {
      block = ByteBuffer.allocate(block.position() + bytes).put(block.flip());
    }
    return block;
  }

  /** Takes the end and the time of the last batch that was put. */
  void reached(long end, long timestampMillis) {
    lastEnd = end;
    lastTimestampMillis = timestampMillis;
    if (block.position() >= settings.blockBytes()) {
      endBlock();
    }
  }

  /**
   * Indexes a block that stays where it is: earlier in this file, or in the retained journal file.
   */
  void addWritten(IndexEntry written) {
    moveTo(written.versionId());
    endBlock();
    index(written);
  }

  /**
   * Makes the run durable, and describes it as if it were the whole file. Empty if nothing was
   * added.
   */
  Optional<SortedFile> finish(
      int tier, AppendSpan span, Optional<RetainedJournalFile> retainedFile) {
    if (lastVersionId == null) {
      abort();
      return Optional.empty();
    }
    endBlock();
    endPage();
    IndexEntry top = writeIndex(root);
    padToNextPage();
    IndexEntry mirror = writeIndex(root);
    out.flush();
    file.close();
    if (startOffset == 0) {
      disk.flushDirectory();
    }
    var run =
        new SortedRun(number, span, top.offset(), top.length(), mirror.offset(), retainedFile);
    boolean mergedInPlace = startOffset > 0 && tier > 0;
    return Optional.of(
        new SortedFile(tier, bytes, shortBlockBytes, mergedInPlace, false, List.of(run)));
  }

  void abort() {
    file.truncate(startOffset);
    file.close();
    if (startOffset == 0) {
      disk.delete(FileKind.SORTED.fileName(number));
    }
  }

  private void moveTo(CopyVersionId versionId) {
    if (!versionId.equals(lastVersionId)) {
      endBlock();
      lastVersionId = versionId;
    }
  }

  private void index(IndexEntry entry) {
    page.add(entry);
    bytes += entry.length();
    shortBlockBytes += settings.isShort(entry) ? entry.length() : 0;
    if (page.size() == settings.blocksPerPage()) {
      endPage();
    }
  }

  private void endBlock() {
    if (block.position() == 0) {
      return;
    }
    long blockOffset = out.offset();
    BlockFormat.put(out, Bytes.wrap(block.array(), 0, block.position()));
    int length = Math.toIntExact(out.offset() - blockOffset);
    CopyVersionId versionId = requireNonNull(lastVersionId);
    index(new IndexEntry(versionId, lastEnd, lastTimestampMillis, blockOffset, length));
    block.clear();
    // One large flush at the end would hold up the journal's.
    if (out.offset() - flushedOffset >= settings.stepBytes()) {
      out.flush();
      flushedOffset = out.offset();
    }
  }

  private void endPage() {
    if (!page.isEmpty()) {
      root.add(writeIndex(page));
      page.clear();
    }
  }

  /** Writes a chunk of zeros, so that one bad sector cannot hit what lies on both its sides. */
  private void padToNextPage() {
    int zeros = Math.floorMod(-out.offset() - ChunkWriter.CHECKSUM_BYTES, settings.pageBytes());
    out.put(ByteBuffer.allocate(zeros), 0, zeros);
    out.endChunk();
  }

  private IndexEntry writeIndex(List<IndexEntry> indexEntries) {
    long offset = out.offset();
    indexEntries.forEach(indexEntry -> indexEntry.put(out));
    out.endChunk();
    return indexEntries.getLast().forPage(offset, Math.toIntExact(out.offset() - offset));
  }
}
