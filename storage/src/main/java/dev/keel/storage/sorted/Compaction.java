package dev.keel.storage.sorted;

import dev.keel.runtime.Disk;
import dev.keel.storage.catalog.AppendSpan;
import dev.keel.storage.catalog.SegmentCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One compaction in progress: it merges the runs of adjacent sorted files into one, a step at a
 * time. Into a new file it copies every live block, and drops dead versions and unreadable blocks.
 * In place, it appends a merged index to its one input, and copies only the short blocks, which it
 * joins.
 */
final class Compaction {
  /** Indexing so many blocks takes about as long as copying one page. */
  private static final int INDEX_ENTRIES_PER_PAGE_OF_WORK = 4;

  private final Disk disk;
  private final SortedFileSettings settings;
  private final List<SortedFile> inputs;
  private final boolean inPlace;
  private final SortedFileWriter output;
  private final Consumer<DamagedRegion> onDamage;
  private final List<SortedFileReader> opened = new ArrayList<>();
  private final List<SortedFileReader.BlockIterator> iterators = new ArrayList<>();

  Compaction(
      Disk disk,
      SortedFileSettings settings,
      List<SortedFile> inputs,
      boolean inPlace,
      SortedFileWriter output,
      Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.settings = settings;
    this.inputs = List.copyOf(inputs);
    this.inPlace = inPlace;
    this.output = output;
    this.onDamage = onDamage;
  }

  boolean isInPlace() {
    return inPlace;
  }

  AppendSpan span() {
    return new AppendSpan(inputs.getFirst().span().first(), inputs.getLast().span().end());
  }

  /** Goes through about {@code bytes} of the inputs, and says whether that was the last of them. */
  boolean step(SegmentCatalog catalog, long bytes) {
    while (opened.size() < inputs.size()) {
      open(inputs.get(opened.size()));
    }
    for (long left = bytes; left > 0; ) {
      SortedFileReader.BlockIterator iterator = lowest();
      if (iterator == null) {
        return true;
      }
      IndexEntry block = iterator.block();
      boolean live = catalog.isLiveBefore(block.versionId(), block.end());
      if (inPlace && !(live && settings.isShort(block))) {
        // A dead block still takes space, so it stays in the index, where dead bytes are counted.
        output.addWritten(block);
        left -= settings.pageBytes() / INDEX_ENTRIES_PER_PAGE_OF_WORK;
      } else {
        Optional<ByteBuffer> batches = live ? iterator.contents() : Optional.empty();
        batches.ifPresent(contents -> copy(block, contents));
        // The time goes by the bytes before compression.
        left -= Math.max(block.length(), batches.map(ByteBuffer::limit).orElse(0));
      }
      iterator.advance();
    }
    return false;
  }

  Optional<SortedFile> finish() {
    opened.forEach(SortedFileReader::close);
    int tier = inputs.stream().mapToInt(SortedFile::tier).max().orElseThrow();
    return output.finish(iterators.size() > 1 ? tier + 1 : tier, span(), Optional.empty());
  }

  void abort() {
    opened.forEach(SortedFileReader::close);
    output.abort();
  }

  private void open(SortedFile input) {
    var reader = new SortedFileReader(disk::openUncached, input.number(), onDamage);
    opened.add(reader);
    int aheadBytes = inPlace ? 0 : settings.bufferBytes();
    for (SortedRun run : input.runs()) {
      iterators.add(
          inputs.size() == 1 ? reader.scanAlone(run, aheadBytes) : reader.scan(run, aheadBytes));
    }
  }

  private void copy(IndexEntry block, ByteBuffer batches) {
    output.blockOf(block.versionId(), batches.remaining()).put(batches);
    output.reached(block.end(), block.lastTimestampMillis());
  }

  /**
   * The oldest of the runs that are at the lowest version id, since it has the lowest positions.
   */
  private SortedFileReader.@Nullable BlockIterator lowest() {
    SortedFileReader.BlockIterator lowest = null;
    for (SortedFileReader.BlockIterator iterator : iterators) {
      if (iterator.hasBlock() && (lowest == null || isBefore(iterator.block(), lowest.block()))) {
        lowest = iterator;
      }
    }
    return lowest;
  }

  private static boolean isBefore(IndexEntry one, IndexEntry other) {
    return one.versionId().compareTo(other.versionId()) < 0;
  }
}
