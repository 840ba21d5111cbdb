package dev.keel.storage.catalog;

import static dev.keel.storage.catalog.SegmentCatalog.SEGMENT_ORDER;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.MirroredFile;
import dev.keel.storage.format.SequentialChunkReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable file of the metadata of complete and deleted copies, sorted by segment, like an
 * SSTable. Its rows stay on disk, in checksummed blocks, so whatever returns a row blocks. Any loop
 * may read it.
 *
 * <p>After the blocks comes a footer, with their index, the count of rows, the span of appends that
 * they cover, and each topic's highest segment number. The last chunk is the footer's offset.
 */
public final class CatalogFile {
  private static final int TRAILER_BYTES = Long.BYTES + ChunkWriter.CHECKSUM_BYTES;
  private static final int READ_AHEAD_BYTES = 256 << 10;

  private record Footer(CatalogBlockIndex index, int rows, AppendSpan span) {}

  private final MirroredFile file;
  private final Footer footer;

  private CatalogFile(MirroredFile file, Footer footer) {
    this.file = file;
    this.footer = footer;
  }

  /**
   * Checks that each part of a file is intact in one of its copies, and raises {@code
   * highestNumbers}, by topic, to those of its rows.
   */
  static CatalogFile open(Disk disk, long number, Map<Long, Long> highestNumbers) {
    var file = new MirroredFile(disk, FileKind.CATALOG, number);
    ByteBuffer in = file.read((copy, name) -> readFooter(copy, name, number));
    var footer =
        new Footer(
            CatalogBlockIndex.get(in), in.getInt(), new AppendSpan(in.getLong(), in.getLong()));
    while (in.hasRemaining()) {
      highestNumbers.merge(in.getLong(), in.getLong(), Math::max);
    }
    var opened = new CatalogFile(file, footer);
    try {
      opened.verifyCopies();
    } catch (DamageException inOneCopy) {
      // The scrub will write the file again, if no block is damaged in both copies.
      IntStream.range(0, footer.index().blocks()).forEach(opened::readBlock);
    }
    return opened;
  }

  /** Durably writes a file of {@code copies}, which are in order. */
  static CatalogFile write(
      Disk disk, long number, Iterator<SegmentCopy> copies, int rowsPerBlock, ByteBuffer buffer) {
    var file = new MirroredFile(disk, FileKind.CATALOG, number);
    return new CatalogFile(file, file.write(buffer, out -> putBody(out, copies, rowsPerBlock)));
  }

  private static Footer putBody(ChunkWriter out, Iterator<SegmentCopy> copies, int rowsPerBlock) {
    var index = new CatalogBlockIndex.Builder();
    Map<Long, Long> highestNumbers = new LinkedHashMap<>();
    long firstAppend = Long.MAX_VALUE;
    long endAppend = 0;
    int rows = 0;
    while (copies.hasNext()) {
      SegmentCopy copy = copies.next();
      if (rows % rowsPerBlock == 0) {
        index.add(copy.segment(), out.offset());
      }
      out.putLong(copy.topic);
      out.putLong(copy.number);
      copy.put(out);
      if (++rows % rowsPerBlock == 0 || !copies.hasNext()) {
        out.endChunk();
      }
      highestNumbers.put(copy.topic, copy.number);
      if (!copy.current().isEmpty()) {
        firstAppend = Math.min(firstAppend, copy.current().span().first());
        endAppend = Math.max(endAppend, copy.current().span().end());
      }
    }
    var footer =
        new Footer(index.build(out.offset()), rows, new AppendSpan(firstAppend, endAppend));
    putFooter(out, footer, highestNumbers);
    return footer;
  }

  private static void putFooter(ChunkWriter out, Footer footer, Map<Long, Long> highestNumbers) {
    long offset = out.offset();
    footer.index().put(out);
    out.putInt(footer.rows());
    out.putLong(footer.span().first());
    out.putLong(footer.span().end());
    highestNumbers.forEach(
        (topic, number) -> {
          out.putLong(topic);
          out.putLong(number);
        });
    out.endChunk();
    out.putLong(offset);
    out.endChunk();
  }

  /** Another catalog file's blocks would pass their checksums, often at the same offsets. */
  private static void checkHeader(DiskFile copy, String name, long number) {
    if (FileKind.CATALOG.readHeader(copy, name) != number) {
      throw new DamageException(name, "holds the contents of another");
    }
  }

  private static ByteBuffer readFooter(DiskFile copy, String name, long number) {
    checkHeader(copy, name, number);
    long end = copy.size() - TRAILER_BYTES;
    long offset = ChunkReader.read(copy, name, end, TRAILER_BYTES).getLong();
    return ChunkReader.read(copy, name, offset, Math.toIntExact(end - offset));
  }

  long number() {
    return file.number();
  }

  public List<String> names() {
    return file.names();
  }

  int rows() {
    return footer.rows();
  }

  AppendSpan span() {
    return footer.span();
  }

  /** Evenly spaced segments among its rows, from memory. */
  Stream<SegmentId> sample() {
    return IntStream.range(0, footer.index().blocks()).mapToObj(footer.index()::firstSegment);
  }

  /**
   * The rows from {@code first} to {@code last} inclusive, as new objects, read as they are used.
   */
  Stream<SegmentCopy> copies(SegmentId first, SegmentId last) {
    CatalogBlockIndex index = footer.index();
    return IntStream.range(Math.max(0, index.blocksUpTo(first) - 1), index.blocksUpTo(last))
        .mapToObj(this::rowsOf)
        .flatMap(List::stream)
        .filter(row -> SEGMENT_ORDER.compare(first, row.segment()) <= 0)
        .filter(row -> SEGMENT_ORDER.compare(row.segment(), last) <= 0);
  }

  /** Throws a {@link DamageException} if either copy is damaged anywhere. */
  void verifyCopies() {
    file.verify(
        (copy, name) -> {
          var unused = readFooter(copy, name, number());
          var chunks =
              new SequentialChunkReader(copy, name, Math.clamp(copy.size(), 0, READ_AHEAD_BYTES));
          CatalogBlockIndex index = footer.index();
          for (int block = 0; block < index.blocks(); block++) {
            int offset = index.offset(block);
            var unusedRows =
                chunks.read(offset, index.offset(block + 1) - offset, () -> Long.MAX_VALUE);
          }
        });
  }

  private List<SegmentCopy> rowsOf(int block) {
    try {
      return ChunkReader.decodeAll(
          readBlock(block), file.name(), in -> SegmentCopy.get(in.getLong(), in.getLong(), in));
    } catch (DamageException inBoth) {
      // No caller can repair this. The process stops, and the next start quarantines the disk.
      throw new UncheckedIOException(inBoth.getMessage() + " So is its mirror.", inBoth.getCause());
    }
  }

  private ByteBuffer readBlock(int block) {
    return file.read(
        (copy, name) -> {
          checkHeader(copy, name, number());
          return readBlock(copy, name, block);
        });
  }

  private ByteBuffer readBlock(DiskFile copy, String name, int block) {
    int offset = footer.index().offset(block);
    return ChunkReader.read(copy, name, offset, footer.index().offset(block + 1) - offset);
  }
}
