package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.DiskFile;
import dev.keel.storage.catalog.UnreadableSpan;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.CopyVersionId;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.format.SequentialChunkReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sorted file, open for reading. A part of it that is damaged is reported when it is met, with
 * the editions that the index says may have records there, and then counts as empty.
 */
final class SortedFileReader implements AutoCloseable {
  /** The batches of a dense segment lie among others', and one read of the annex fetches many. */
  private static final int ANNEX_WINDOW_BYTES = 256 << 10;

  private static final int WHOLE_ANNEX_BYTES = 64 << 20;

  /** A batch of this size is worth a read of its own. */
  private static final int LONE_BATCH_BYTES = ANNEX_WINDOW_BYTES / 16;

  private final DiskFile file;
  private final Function<String, DiskFile> open;
  private final SortedFile sorted;
  private final String name;
  private final Consumer<DamagedRegion> onDamage;
  private final List<IndexEntry> root;
  private @Nullable DiskFile annex;

  SortedFileReader(
      Function<String, DiskFile> open, SortedFile sorted, Consumer<DamagedRegion> onDamage) {
    this.sorted = sorted;
    this.name = sorted.name();
    this.onDamage = onDamage;
    this.open = open;
    this.file = open.apply(name);
    this.root =
        attempt(this::readRoot, CopyVersionId.LOWEST, CopyVersionId.HIGHEST).orElse(List.of());
  }

  /** Begins at the first block that can be found. */
  Walk walk() {
    return scan(sorted.retainedFile().isPresent() ? ANNEX_WINDOW_BYTES : 0);
  }

  /** The same, for one who will read most blocks, and so should read ahead. */
  Walk scan(int aheadBytes) {
    return scan(aheadBytes, ANNEX_WINDOW_BYTES);
  }

  /**
   * The same with room for all of an annex, which is then read once and not once for each segment.
   */
  Walk scanAlone(int aheadBytes) {
    return scan(aheadBytes, WHOLE_ANNEX_BYTES);
  }

  private Walk scan(int aheadBytes, int annexBytes) {
    Walk walk = new Walk(0, aheadBytes, annexBytes);
    walk.skipDamagedPages();
    return walk;
  }

  /**
   * Begins at the first block that passes a test which all later blocks pass too. If damage hides
   * that block, the walk has none.
   */
  Walk walkFrom(Predicate<IndexEntry> test) {
    Walk walk = new Walk(BinarySearch.first(root, test), 0, ANNEX_WINDOW_BYTES);
    walk.index = BinarySearch.first(walk.page, test);
    return walk;
  }

  @Override
  public void close() {
    file.close();
    if (annex != null) {
      annex.close();
    }
  }

  private List<IndexEntry> readRoot() {
    if (FileKind.SORTED.readHeader(file, name) != sorted.number()) {
      throw new DamageException(name, "holds the contents of another");
    }
    return readIndex(sorted.rootOffset(), sorted.rootLength());
  }

  private <T> Optional<T> attempt(Supplier<T> reading, CopyVersionId first, CopyVersionId last) {
    try {
      return Optional.of(reading.get());
    } catch (DamageException e) {
      UnreadableSpan unreadableSpan = new UnreadableSpan(sorted.span(), first, last);
      onDamage.accept(
          new DamagedRegion(sorted.number(), unreadableSpan, requireNonNull(e.getMessage())));
      return Optional.empty();
    }
  }

  /** The annex is opened only now, since a search reads no more than the index of most files. */
  private DiskFile openAnnex(String annexName) {
    if (annex == null) {
      annex = open.apply(annexName);
    }
    return annex;
  }

  private List<IndexEntry> readIndex(long offset, int length) {
    return getAll(ChunkReader.read(file, name, offset, length), IndexEntry::get);
  }

  private static <T> List<T> getAll(ByteBuffer chunk, Function<ByteBuffer, T> getItem) {
    List<T> items = new ArrayList<>();
    while (chunk.hasRemaining()) {
      items.add(getItem.apply(chunk));
    }
    return items;
  }

  /** Goes through the blocks in order, with one page of the index in memory. */
  final class Walk {
    private final SequentialChunkReader sequentialChunkReader;
    private final int annexBytes;
    private @Nullable SequentialChunkReader annexSequentialChunkReader;
    private int pageNumber;
    private List<IndexEntry> page;
    private int index;

    private Walk(int pageNumber, int aheadBytes, int annexBytes) {
      this.annexBytes = annexBytes;
      this.sequentialChunkReader = new SequentialChunkReader(file, name, aheadBytes);
      this.pageNumber = pageNumber;
      this.page = readPage();
    }

    boolean hasBlock() {
      return index < page.size();
    }

    IndexEntry block() {
      return page.get(index);
    }

    boolean isAt(CopyVersionId edition) {
      return hasBlock() && block().edition().equals(edition);
    }

    /** Whether the block before this one belongs to {@code edition}. */
    boolean follows(CopyVersionId edition) {
      return (index > 0 ? page.get(index - 1).edition() : lastBeforePage()).equals(edition);
    }

    /** The block's batches. There are none only if it is damaged. */
    List<Batch> batches() {
      return contents().map(chunk -> getAll(chunk, BatchHeader::getBatch)).orElse(List.of());
    }

    /** The block's bytes, unless it is damaged. A scan's are good only until it reads again. */
    Optional<ByteBuffer> contents() {
      return contentsOf(block());
    }

    /** The same for a block that it has passed. */
    Optional<ByteBuffer> contentsOf(IndexEntry block) {
      return attempt(() -> read(block), block.edition(), block.edition());
    }

    void advance() {
      index++;
      skipDamagedPages();
    }

    private ByteBuffer read(IndexEntry block) {
      return block.annexChecksum().isEmpty()
          ? sequentialChunkReader.read(block.offset(), block.length())
          : readInAnnex(block);
    }

    private ByteBuffer readInAnnex(IndexEntry batch) {
      RetainedJournalFile kept = sorted.retainedFile().orElseThrow();
      int checksum = batch.annexChecksum().orElseThrow();
      if (batch.length() >= LONE_BATCH_BYTES) {
        return ChunkReader.read(
            openAnnex(kept.name()), kept.name(), batch.offset(), batch.length(), checksum);
      }
      if (annexSequentialChunkReader == null) {
        annexSequentialChunkReader =
            new SequentialChunkReader(
                openAnnex(kept.name()), kept.name(), (int) Math.min(annexBytes, kept.sizeBytes()));
      }
      return annexSequentialChunkReader.copy(batch.offset(), batch.length(), checksum);
    }

    private void skipDamagedPages() {
      while (!hasBlock() && pageNumber < root.size()) {
        pageNumber++;
        index = 0;
        page = readPage();
      }
    }

    private List<IndexEntry> readPage() {
      if (pageNumber == root.size()) {
        return List.of();
      }
      IndexEntry indexEntry = root.get(pageNumber);
      return attempt(() -> readIndex(indexEntry), lastBeforePage(), indexEntry.edition())
          .orElse(List.of());
    }

    /** The pages that point into an annex are many, and lie close together. */
    private List<IndexEntry> readIndex(IndexEntry at) {
      return sorted.retainedFile().isPresent()
          ? getAll(sequentialChunkReader.read(at.offset(), at.length()), IndexEntry::get)
          : SortedFileReader.this.readIndex(at.offset(), at.length());
    }

    private CopyVersionId lastBeforePage() {
      return pageNumber == 0 ? CopyVersionId.LOWEST : root.get(pageNumber - 1).edition();
    }
  }
}
