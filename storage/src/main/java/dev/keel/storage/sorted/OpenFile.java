package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.catalog.Hole;
import dev.keel.storage.format.Bisection;
import dev.keel.storage.format.Chunks;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.EditionId;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.SegmentFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A sorted file, open for reading. A part of it that is damaged is reported when it is met, with
 * the editions that the index says may have records there, and then counts as empty.
 */
final class OpenFile implements AutoCloseable {
  private final DiskFile file;
  private final SortedFile sorted;
  private final String name;
  private final Consumer<Damage> onDamage;
  private final List<Extent> root;

  OpenFile(Disk disk, SortedFile sorted, Consumer<Damage> onDamage) {
    this.sorted = sorted;
    this.name = sorted.name();
    this.onDamage = onDamage;
    this.file = disk.open(name);
    this.root = attempt(this::readRoot, EditionId.LOWEST, EditionId.HIGHEST);
  }

  /** Begins at the first block that can be found. */
  Walk walk() {
    Walk walk = new Walk(0);
    walk.skipDamagedPages();
    return walk;
  }

  /**
   * Begins at the first block that passes a test which all later blocks pass too. If damage hides
   * that block, the walk has none.
   */
  Walk walkFrom(Predicate<Extent> test) {
    Walk walk = new Walk(Bisection.first(root, test));
    walk.index = Bisection.first(walk.page, test);
    return walk;
  }

  @Override
  public void close() {
    file.close();
  }

  private List<Extent> readRoot() {
    if (FileKind.SORTED.readHeader(file, name) != sorted.number()) {
      throw new DamageException(name, "holds the contents of another");
    }
    return read(sorted.rootOffset(), sorted.rootLength(), Extent::get);
  }

  private <T> List<T> attempt(Supplier<List<T>> reading, EditionId first, EditionId last) {
    try {
      return reading.get();
    } catch (DamageException e) {
      Hole hole = new Hole(sorted.span(), first, last);
      onDamage.accept(new Damage(sorted.number(), hole, requireNonNull(e.getMessage())));
      return List.of();
    }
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

    boolean isAt(EditionId edition) {
      return hasBlock() && block().edition().equals(edition);
    }

    /** Whether the block before this one belongs to {@code edition}. */
    boolean follows(EditionId edition) {
      return (index > 0 ? page.get(index - 1).edition() : lastBeforePage()).equals(edition);
    }

    /** The block's batches. There are none only if it is damaged. */
    List<Batch> batches() {
      Extent block = block();
      return attempt(
          () -> read(block.offset(), block.length(), SegmentFormat::getBatch),
          block.edition(),
          block.edition());
    }

    void advance() {
      index++;
      skipDamagedPages();
    }

    private void skipDamagedPages() {
      while (!hasBlock() && pageNumber < root.size()) {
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
      return attempt(
          () -> read(extent.offset(), extent.length(), Extent::get),
          lastBeforePage(),
          extent.edition());
    }

    private EditionId lastBeforePage() {
      return pageNumber == 0 ? EditionId.LOWEST : root.get(pageNumber - 1).edition();
    }
  }
}
