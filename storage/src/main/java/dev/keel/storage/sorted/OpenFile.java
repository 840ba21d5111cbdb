package dev.keel.storage.sorted;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.format.Bisection;
import dev.keel.storage.format.Chunks;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.SegmentFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** A sorted file, open for reading. Any method may throw {@link DamageException}. */
final class OpenFile implements AutoCloseable {
  private final DiskFile file;
  private final String name;
  private final List<Extent> root;

  OpenFile(Disk disk, SortedFile sorted) {
    this.name = sorted.name();
    this.file = disk.open(name);
    try {
      if (FileKind.SORTED.readHeader(file, name) != sorted.number()) {
        throw new DamageException(name, "holds the contents of another");
      }
      this.root = read(sorted.rootOffset(), sorted.rootLength(), Extent::get);
    } catch (DamageException e) {
      file.close();
      throw e;
    }
  }

  Walk walk() {
    return walkFrom(block -> true);
  }

  /** Begins at the first block that passes a test which all later blocks pass too. */
  Walk walkFrom(Predicate<Extent> test) {
    Walk walk = new Walk(Bisection.first(root, test));
    walk.index = Bisection.first(walk.page, test);
    return walk;
  }

  @Override
  public void close() {
    file.close();
  }

  private <T> List<T> read(long offset, int length, Function<ByteBuffer, T> getItem) {
    ByteBuffer chunk = Chunks.read(file, name, offset, length);
    List<T> items = new ArrayList<>();
    while (chunk.hasRemaining()) {
      items.add(getItem.apply(chunk));
    }
    return items;
  }

  /** Goes through the blocks in order, with one page of the index in memory. */
  final class Walk {
    private int pageNumber;
    private List<Extent> page;
    private int index;

    private Walk(int pageNumber) {
      this.pageNumber = pageNumber;
      this.page = readPage();
    }

    boolean hasBlock() {
      return index < page.size();
    }

    Extent block() {
      return page.get(index);
    }

    boolean isAt(SegmentId segment) {
      return hasBlock() && block().segment().equals(segment);
    }

    /** Whether the block before this one belongs to {@code segment}. */
    boolean follows(SegmentId segment) {
      if (index > 0) {
        return page.get(index - 1).segment().equals(segment);
      }
      return pageNumber > 0 && root.get(pageNumber - 1).segment().equals(segment);
    }

    List<Batch> batches() {
      return read(block().offset(), block().length(), SegmentFormat::getBatch);
    }

    void advance() {
      if (++index == page.size()) {
        pageNumber++;
        index = 0;
        page = readPage();
      }
    }

    private List<Extent> readPage() {
      if (pageNumber == root.size()) {
        return List.of();
      }
      Extent extent = root.get(pageNumber);
      return read(extent.offset(), extent.length(), Extent::get);
    }
  }
}
