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
 * One compaction in progress: it merges adjacent sorted files into one, a step at a time, and drops
 * dead versions and unreadable blocks.
 */
final class Compaction {
  private final Disk disk;
  private final SortedFileSettings settings;
  private final List<SortedFile> inputs;
  private final SortedFileWriter output;
  private final Consumer<DamagedRegion> onDamage;
  private final List<SortedFileReader> opened = new ArrayList<>();
  private final List<SortedFileReader.BlockIterator> iterators = new ArrayList<>();

  Compaction(
      Disk disk,
      SortedFileSettings settings,
      List<SortedFile> inputs,
      SortedFileWriter output,
      Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.settings = settings;
    this.inputs = List.copyOf(inputs);
    this.output = output;
    this.onDamage = onDamage;
  }

  AppendSpan span() {
    return new AppendSpan(inputs.getFirst().span().first(), inputs.getLast().span().end());
  }

  /** Goes through about {@code bytes} of the inputs, and says whether that was the last of them. */
  boolean step(SegmentCatalog catalog, long bytes) {
    while (opened.size() < inputs.size()) {
      SortedFileReader input =
          new SortedFileReader(disk::openUncached, inputs.get(opened.size()), onDamage);
      opened.add(input);
      int aheadBytes = settings.bufferBytes();
      iterators.add(inputs.size() == 1 ? input.scanAlone(aheadBytes) : input.scan(aheadBytes));
    }
    for (long left = bytes; left > 0; ) {
      SortedFileReader.BlockIterator iterator = lowest();
      if (iterator == null) {
        return true;
      }
      IndexEntry block = iterator.block();
      Optional<ByteBuffer> batches =
          catalog.isLive(block.versionId()) ? iterator.contents() : Optional.empty();
      batches.ifPresent(live -> copy(block, live));
      // The time goes by the bytes before compression.
      left -= Math.max(block.length(), batches.map(ByteBuffer::limit).orElse(0));
      iterator.advance();
    }
    return false;
  }

  Optional<SortedFile> finish() {
    opened.forEach(SortedFileReader::close);
    int tier = inputs.stream().mapToInt(SortedFile::tier).max().orElseThrow();
    return output.finish(inputs.size() > 1 ? tier + 1 : tier, span(), Optional.empty());
  }

  void abort() {
    opened.forEach(SortedFileReader::close);
    output.abort();
  }

  private void copy(IndexEntry block, ByteBuffer batches) {
    output.blockOf(block.versionId(), batches.remaining()).put(batches);
    output.reached(block.end(), block.lastTimestampMillis());
  }

  /**
   * The oldest of the inputs that are at the lowest version id, since it has the lowest positions.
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
