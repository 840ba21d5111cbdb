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

/** Writes one sorted file, from batches given in order of version and then of position. */
final class SortedFileWriter {
  private final Disk disk;
  private final SortedFileSettings settings;
  private final long number;
  private final DiskFile file;
  private final ChunkWriter out;
  private final List<IndexEntry> page = new ArrayList<>();
  private final List<IndexEntry> root = new ArrayList<>();
  private @Nullable CopyVersionId lastVersionId;

  private ByteBuffer block;
  private long lastEnd;
  private long lastTimestampMillis;

  private long flushedOffset;
  private long bytes;

  SortedFileWriter(Disk disk, SortedFileSettings settings, long number, ByteBuffer buffer) {
    this.disk = disk;
    this.settings = settings;
    this.number = number;
    this.file = disk.openUncached(FileKind.SORTED.fileName(number));
    this.out = new ChunkWriter(file, 0, buffer);
    this.block = ByteBuffer.allocate(2 * settings.blockBytes());
    FileKind.SORTED.writeHeader(out, number);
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

  /** Indexes a batch that stays in the retained journal file. */
  void addRetainedBatch(IndexEntry batch) {
    moveTo(batch.versionId());
    endBlock();
    index(batch);
  }

  /** Makes the file durable, or leaves none if nothing was added. */
  Optional<SortedFile> finish(
      int tier, AppendSpan span, Optional<RetainedJournalFile> retainedFile) {
    if (lastVersionId == null) {
      abort();
      return Optional.empty();
    }
    endBlock();
    endPage();
    IndexEntry top = writeIndex(root);
    out.flush();
    file.close();
    disk.flushDirectory();
    return Optional.of(
        new SortedFile(number, tier, span, bytes, top.offset(), top.length(), false, retainedFile));
  }

  void abort() {
    file.close();
    disk.delete(FileKind.SORTED.fileName(number));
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

  private IndexEntry writeIndex(List<IndexEntry> indexEntries) {
    long offset = out.offset();
    indexEntries.forEach(indexEntry -> indexEntry.put(out));
    out.endChunk();
    return indexEntries.getLast().forPage(offset, Math.toIntExact(out.offset() - offset));
  }
}
