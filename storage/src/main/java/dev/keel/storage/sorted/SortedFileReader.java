package dev.keel.storage.sorted;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.segment.Batch;
import dev.keel.runtime.Disk;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the runs of one sorted file. A damaged part is reported when it is met, with the versions
 * that the index says may have records there, and then counts as empty, unless it is the header or
 * one of the two copies of a root.
 */
final class SortedFileReader implements AutoCloseable {
  /**
   * The batches of a dense segment lie among others', and one read of the retained journal file
   * fetches many.
   */
  private static final int RETAINED_WINDOW_BYTES = 256 << 10;

  private static final int WHOLE_RETAINED_FILE_BYTES = 64 << 20;

  /** A batch of this size is worth a read of its own. */
  private static final int LONE_BATCH_BYTES = RETAINED_WINDOW_BYTES / 16;

  private final DiskFile file;
  private final Function<String, DiskFile> open;
  private final long number;
  private final String name;
  private final Consumer<DamagedRegion> onDamage;

  /** The roots that have been read, by offset. */
  private final Map<Long, List<IndexEntry>> roots = new HashMap<>();

  private @Nullable DiskFile retainedFile;

  SortedFileReader(Function<String, DiskFile> open, long number, Consumer<DamagedRegion> onDamage) {
    this.number = number;
    this.name = FileKind.SORTED.fileName(number);
    this.onDamage = onDamage;
    this.open = open;
    this.file = open.apply(name);
  }

  /** Begins at the first block that can be found. */
  BlockIterator blocks(SortedRun run) {
    return scan(run, run.retainedFile().isPresent() ? RETAINED_WINDOW_BYTES : 0);
  }

  /** Like {@link #blocks}, with read-ahead, for a caller that reads most blocks. */
  BlockIterator scan(SortedRun run, int aheadBytes) {
    return scan(run, aheadBytes, RETAINED_WINDOW_BYTES);
  }

  /**
   * Like {@link #scan}, but buffers the whole retained journal file, which is then read once and
   * not once for each segment.
   */
  BlockIterator scanAlone(SortedRun run, int aheadBytes) {
    return scan(run, aheadBytes, WHOLE_RETAINED_FILE_BYTES);
  }

  private BlockIterator scan(SortedRun run, int aheadBytes, int retainedWindowBytes) {
    BlockIterator iterator = new BlockIterator(run, 0, aheadBytes, retainedWindowBytes);
    iterator.skipDamagedPages();
    return iterator;
  }

  /**
   * Begins at the first block that passes a test which all later blocks pass too. If damage hides
   * that block, the iterator is empty.
   */
  BlockIterator blocksFrom(SortedRun run, Predicate<IndexEntry> test) {
    BlockIterator iterator =
        new BlockIterator(run, BinarySearch.first(rootOf(run), test), 0, RETAINED_WINDOW_BYTES);
    iterator.index = BinarySearch.first(iterator.page, test);
    return iterator;
  }

  /**
   * Whether the file still has its header and its length, without which a new run would be lost.
   */
  static boolean looksWhole(Disk disk, SortedFile sorted) {
    try (DiskFile file = disk.openUncached(sorted.name())) {
      return file.size() >= sorted.endOffset()
          && FileKind.SORTED.readHeader(file, sorted.name()) == sorted.number();
    } catch (DamageException e) {
      return false;
    }
  }

  /** Checks what follows a run's root, which no search reads while the root is sound. */
  void verifyMirror(SortedRun run) {
    long padding = run.rootOffset() + run.rootLength();
    var unused =
        attempt(
            run,
            () -> {
              var unusedZeros =
                  ChunkReader.read(file, name, padding, (int) (run.mirrorOffset() - padding));
              return readIndex(run.mirrorOffset(), run.rootLength());
            },
            CopyVersionId.LOWEST,
            CopyVersionId.HIGHEST);
  }

  @Override
  public void close() {
    file.close();
    if (retainedFile != null) {
      retainedFile.close();
    }
  }

  private List<IndexEntry> rootOf(SortedRun run) {
    // A failure is not remembered, since the next read may succeed.
    List<IndexEntry> root =
        roots.computeIfAbsent(
            run.rootOffset(),
            absent ->
                attempt(run, () -> readRoot(run), CopyVersionId.LOWEST, CopyVersionId.HIGHEST)
                    .or(() -> salvageRoot(run))
                    .orElse(null));
    return root != null ? root : List.of();
  }

  private List<IndexEntry> readRoot(SortedRun run) {
    if (FileKind.SORTED.readHeader(file, name) != number) {
      throw new DamageException(name, "holds the contents of another");
    }
    return readIndex(run.rootOffset(), run.rootLength());
  }

  /** A run whose header or root is damaged can still be read, and its copies repaired from it. */
  private Optional<List<IndexEntry>> salvageRoot(SortedRun run) {
    if (ifIntact(() -> FileKind.SORTED.readHeader(file, name)).orElse(number) != number) {
      return Optional.empty();
    }
    return ifIntact(() -> readIndex(run.rootOffset(), run.rootLength()))
        .or(() -> ifIntact(() -> readIndex(run.mirrorOffset(), run.rootLength())));
  }

  private static <T> Optional<T> ifIntact(Supplier<T> reading) {
    try {
      return Optional.of(reading.get());
    } catch (DamageException reportedAlready) {
      return Optional.empty();
    }
  }

  private <T> Optional<T> attempt(
      SortedRun run, Supplier<T> reading, CopyVersionId first, CopyVersionId last) {
    try {
      return Optional.of(reading.get());
    } catch (DamageException e) {
      UnreadableSpan unreadableSpan = new UnreadableSpan(run.span(), first, last);
      onDamage.accept(new DamagedRegion(number, unreadableSpan, requireNonNull(e.getMessage())));
      return Optional.empty();
    }
  }

  /**
   * The retained journal file is opened only now, since a search reads no more than the index of
   * most files.
   */
  private DiskFile openRetainedFile(String retainedName) {
    if (retainedFile == null) {
      retainedFile = open.apply(retainedName);
    }
    return retainedFile;
  }

  private List<IndexEntry> readIndex(long offset, int length) {
    return getAll(ChunkReader.read(file, name, offset, length), IndexEntry::get);
  }

  private <T> List<T> getAll(ByteBuffer chunk, Function<ByteBuffer, T> getItem) {
    return ChunkReader.decodeAll(chunk, name, getItem);
  }

  /** Goes through a run's blocks in order, with one page of the index in memory. */
  final class BlockIterator {
    private final SortedRun run;
    private final List<IndexEntry> root;
    private final SequentialChunkReader chunks;
    private final int retainedWindowBytes;
    private @Nullable SequentialChunkReader retainedChunks;
    private int pageNumber;
    private List<IndexEntry> page;
    private int index;

    private BlockIterator(SortedRun run, int pageNumber, int aheadBytes, int retainedWindowBytes) {
      this.run = run;
      this.root = rootOf(run);
      this.retainedWindowBytes = retainedWindowBytes;
      this.chunks = new SequentialChunkReader(file, name, aheadBytes);
      this.pageNumber = pageNumber;
      this.page = readPage();
    }

    boolean hasBlock() {
      return index < page.size();
    }

    IndexEntry block() {
      return page.get(index);
    }

    boolean isAt(CopyVersionId versionId) {
      return hasBlock() && block().versionId().equals(versionId);
    }

    /** Whether the block before this one belongs to {@code versionId}. */
    boolean follows(CopyVersionId versionId) {
      return (index > 0 ? page.get(index - 1).versionId() : lastBeforePage()).equals(versionId);
    }

    /** The block's batches. There are none only if it is damaged. */
    List<Batch> batches() {
      return contents().map(chunk -> getAll(chunk, BatchHeader::getBatch)).orElse(List.of());
    }

    /**
     * The bytes of the block's batches, unless it is damaged. A scan's are good only until it reads
     * again.
     */
    Optional<ByteBuffer> contents() {
      IndexEntry block = block();
      return attempt(
          run,
          () ->
              block.retainedChecksum().isEmpty() ? BlockFormat.get(read(block), name) : read(block),
          block.versionId(),
          block.versionId());
    }

    /** Checks the checksum of this block, or of one that it has passed. */
    void verify(IndexEntry block) {
      var unused = attempt(run, () -> read(block), block.versionId(), block.versionId());
    }

    void advance() {
      index++;
      skipDamagedPages();
    }

    private ByteBuffer read(IndexEntry block) {
      return block.retainedChecksum().isEmpty()
          ? chunks.read(block.offset(), block.length(), () -> contiguousBytesFrom(block))
          : readRetained(block);
    }

    /** The blocks of a merged index lie apart, and reading ahead beyond them would be wasted. */
    private long contiguousBytesFrom(IndexEntry first) {
      long end = first.offset() + first.length();
      for (int next = index + 1; next < page.size() && page.get(next).offset() == end; next++) {
        end += page.get(next).length();
      }
      return end - first.offset();
    }

    private ByteBuffer readRetained(IndexEntry batch) {
      RetainedJournalFile kept = run.retainedFile().orElseThrow();
      int checksum = batch.retainedChecksum().orElseThrow();
      if (batch.length() >= LONE_BATCH_BYTES) {
        return ChunkReader.read(
            openRetainedFile(kept.name()), kept.name(), batch.offset(), batch.length(), checksum);
      }
      if (retainedChunks == null) {
        retainedChunks =
            new SequentialChunkReader(
                openRetainedFile(kept.name()),
                kept.name(),
                (int) Math.min(retainedWindowBytes, kept.sizeBytes()));
      }
      return retainedChunks.copy(batch.offset(), batch.length(), checksum);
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
      return attempt(run, () -> readIndex(indexEntry), lastBeforePage(), indexEntry.versionId())
          .orElse(List.of());
    }

    /** The pages that point into a retained journal file are many, and lie close together. */
    private List<IndexEntry> readIndex(IndexEntry at) {
      return run.retainedFile().isPresent()
          ? getAll(chunks.read(at.offset(), at.length(), () -> Long.MAX_VALUE), IndexEntry::get)
          : SortedFileReader.this.readIndex(at.offset(), at.length());
    }

    private CopyVersionId lastBeforePage() {
      return pageNumber == 0 ? CopyVersionId.LOWEST : root.get(pageNumber - 1).versionId();
    }
  }
}
