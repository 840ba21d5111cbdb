package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.ForwardingFile;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable file of the metadata of complete and deleted copies, sorted by segment, like an
 * SSTable. It is kept in memory as it is on disk, so it loads without being parsed and costs the
 * garbage collector one object. Any loop may read it.
 *
 * <p>Its body is the rows, each row's offset, the span of appends that the rows cover, and their
 * count.
 */
public final class CatalogFile {
  private static final int SPAN_BYTES = 2 * Long.BYTES;

  private final long number;
  private final ByteBuffer body;
  private final int rows;
  private final int offsetsAt;
  private final AppendSpan span;

  private CatalogFile(long number, ByteBuffer body) {
    int spanAt = body.limit() - Integer.BYTES - SPAN_BYTES;
    this.number = number;
    this.rows = body.getInt(spanAt + SPAN_BYTES);
    this.body = body;
    this.offsetsAt = spanAt - rows * Integer.BYTES;
    this.span = new AppendSpan(body.getLong(spanAt), body.getLong(spanAt + Long.BYTES));
  }

  /** Reads and verifies a file. */
  public static CatalogFile read(Disk disk, long number) {
    String name = FileKind.CATALOG.fileName(number);
    try (DiskFile file = disk.open(name)) {
      if (FileKind.CATALOG.readHeader(file, name) != number) {
        throw new DamageException(name, "holds the contents of another");
      }
      return new CatalogFile(number, ChunkReader.readBody(file, name));
    }
  }

  /** Durably writes a file of {@code copies}, which are in order. */
  static CatalogFile write(
      Disk disk, long number, Iterator<SegmentCopy> copies, ByteBuffer buffer) {
    String name = FileKind.CATALOG.fileName(number);
    var written = new ByteArrayOutputStream();
    try (DiskFile file = copyingTo(written, disk.open(name))) {
      ChunkWriter out = new ChunkWriter(file, 0, buffer);
      FileKind.CATALOG.writeHeader(out, number);
      putBody(out, copies);
      out.flush();
    } catch (DiskFullException e) {
      disk.delete(name);
      throw e;
    }
    disk.flushDirectory();
    int bodyBytes = written.size() - FileKind.HEADER_BYTES - ChunkWriter.CHECKSUM_BYTES;
    return new CatalogFile(
        number, ByteBuffer.wrap(written.toByteArray()).slice(FileKind.HEADER_BYTES, bodyBytes));
  }

  /** Memory must not depend on reading back what the disk may already have damaged. */
  private static DiskFile copyingTo(ByteArrayOutputStream written, DiskFile file) {
    return new ForwardingFile(file) {
      @Override
      public void write(long offset, ByteBuffer from) {
        byte[] bytes = new byte[from.remaining()];
        from.get(from.position(), bytes);
        written.writeBytes(bytes);
        super.write(offset, from);
      }
    };
  }

  private static void putBody(ChunkWriter out, Iterator<SegmentCopy> copies) {
    IntStream.Builder offsets = IntStream.builder();
    long firstAppend = Long.MAX_VALUE;
    long endAppend = 0;
    int rows = 0;
    for (; copies.hasNext(); rows++) {
      SegmentCopy copy = copies.next();
      offsets.add(Math.toIntExact(out.offset() - FileKind.HEADER_BYTES));
      out.putLong(copy.topic);
      out.putLong(copy.number);
      copy.put(out);
      if (!copy.current().isEmpty()) {
        firstAppend = Math.min(firstAppend, copy.current().span().first());
        endAppend = Math.max(endAppend, copy.current().span().end());
      }
    }
    offsets.build().forEach(out::putInt);
    out.putLong(firstAppend);
    out.putLong(endAppend);
    out.putInt(rows);
    out.endChunk();
  }

  long number() {
    return number;
  }

  public String name() {
    return FileKind.CATALOG.fileName(number);
  }

  int rows() {
    return rows;
  }

  AppendSpan span() {
    return span;
  }

  /** The first row at or after a segment, or {@link #rows} if there is none. */
  int rowFrom(long topic, long segmentNumber) {
    int low = 0;
    int high = rows;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long found = topic(middle);
      if (found > topic || (found == topic && segmentNumber(middle) >= segmentNumber)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  boolean isAt(int row, SegmentId segment) {
    return row < rows
        && topic(row) == segment.topic().value()
        && segmentNumber(row) == segment.number();
  }

  long topic(int row) {
    return body.getLong(offset(row));
  }

  long segmentNumber(int row) {
    return body.getLong(offset(row) + Long.BYTES);
  }

  /** A new object, which the caller may change. */
  SegmentCopy copy(int row) {
    ByteBuffer in = body.slice(offset(row), offsetsAt - offset(row));
    return SegmentCopy.get(in.getLong(), in.getLong(), in);
  }

  Stream<SegmentCopy> copies(int fromRow, int endRow) {
    return IntStream.range(fromRow, endRow).mapToObj(this::copy);
  }

  private int offset(int row) {
    return body.getInt(offsetsAt + row * Integer.BYTES);
  }
}
