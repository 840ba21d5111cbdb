package dev.keel.storage.sorted;

import static dev.keel.protocol.Invariant.check;

import dev.keel.runtime.Disk;
import dev.keel.storage.format.ScrubPass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One scrub pass over every block and index page of the sorted files that existed when it began.
 * Its progress is not saved. Instead it begins at a random file, so that a broker that restarts
 * often still covers them all.
 */
public final class SortedFileScrub implements ScrubPass {
  private static final int WINDOWS_PER_STEP = 8;

  private final Disk disk;
  private final Supplier<SortedFileSet> fileSet;
  private final Consumer<DamagedRegion> onDamage;
  private final Deque<SortedFile> files;

  /**
   * The open file's batches in its retained journal file, by offset, so that the journal file is
   * read once.
   */
  private final Queue<IndexEntry> inRetainedFile =
      new PriorityQueue<>(Comparator.comparingLong(IndexEntry::offset));

  private final Deque<SortedRun> runs = new ArrayDeque<>();
  private @Nullable SortedFileReader opened;
  private SortedFileReader.@Nullable BlockIterator iterator;
  private long unreadBytes;

  public SortedFileScrub(
      Disk disk,
      Supplier<SortedFileSet> fileSet,
      RandomGenerator random,
      Consumer<DamagedRegion> onDamage) {
    this.disk = disk;
    this.fileSet = fileSet;
    this.onDamage = onDamage;
    List<SortedFile> all = new ArrayList<>(fileSet.get().files());
    Collections.rotate(all, random.nextInt(Integer.MAX_VALUE));
    this.files = new ArrayDeque<>(all);
  }

  @Override
  public boolean step(int bytes) {
    for (long left = bytes; left > 0 && !files.isEmpty(); ) {
      SortedFile file = files.element();
      if (!fileSet.get().has(file)) {
        finishFile();
      } else if (opened == null) {
        opened = new SortedFileReader(disk::openUncached, file.number(), onDamage);
        runs.addAll(file.runs());
        unreadBytes = file.bytes();
      } else if (iterator == null) {
        opened.verifyMirror(runs.element());
        iterator = opened.scan(runs.remove(), bytes / WINDOWS_PER_STEP);
      } else if (iterator.hasBlock()) {
        IndexEntry block = iterator.block();
        if (block.retainedChecksum().isPresent()) {
          inRetainedFile.add(block);
        } else {
          left -= check(iterator, block);
        }
        iterator.advance();
      } else if (!inRetainedFile.isEmpty()) {
        left -= check(iterator, inRetainedFile.remove());
      } else if (!runs.isEmpty()) {
        iterator = null;
      } else {
        // Blocks hidden by a damaged index count too, so that damage reports are rate-limited.
        left -= unreadBytes;
        finishFile();
      }
    }
    return !files.isEmpty();
  }

  private int check(SortedFileReader.BlockIterator through, IndexEntry block) {
    through.verify(block);
    unreadBytes -= block.length();
    return block.length();
  }

  private void finishFile() {
    inRetainedFile.clear();
    runs.clear();
    if (opened != null) {
      opened.close();
    }
    opened = null;
    iterator = null;
    files.remove();
  }
}
