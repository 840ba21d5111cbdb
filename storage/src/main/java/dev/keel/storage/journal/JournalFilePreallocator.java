package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.space.DiskFullRetries;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Prepares the journal's next file (the spare) off the journal's loop. An fsync is faster on a file
 * whose blocks are already allocated, so a spare is a recycled file, or is filled with zeros.
 */
public final class JournalFilePreallocator {
  /** With space for fewer files than this, a spare is not filled in advance. */
  private static final int MIN_FREE_FILES_TO_FILL = 4;

  /**
   * A spare is not filled if one of this many files before it was retained: filling would double
   * the writes.
   */
  private static final int FILES_LOOKED_BACK = 4;

  private static final int FILL_STEP_BYTES = 512 << 10;

  private final Disk disk;
  private final Loop loop;
  private final JournalSettings settings;
  private final Deque<String> reusable = new ArrayDeque<>();

  /** The files that sorted files point into, whether or not the journal still needs them. */
  private final NavigableSet<Long> retained = new TreeSet<>();

  private long firstKept;

  public JournalFilePreallocator(Disk disk, Loop loop, JournalSettings settings, long firstKept) {
    this.disk = disk;
    this.loop = loop;
    this.settings = settings;
    this.firstKept = firstKept;
  }

  /** Recycles the files below {@code number}, which a checkpoint has made obsolete. */
  public void releaseBelow(long number) {
    for (; firstKept < number; firstKept++) {
      if (!retained.contains(firstKept)) {
        reusable.add(FileKind.JOURNAL.fileName(firstKept));
      }
    }
    keepAtMost(settings.filesKept());
  }

  /** Keeps a file from being reused or deleted until {@link #stopRetaining}. */
  public void retain(long number) {
    retained.add(number);
  }

  public void stopRetaining(long number) {
    retained.remove(number);
    if (isReleased(number)) {
      disk.delete(FileKind.JOURNAL.fileName(number));
    }
  }

  boolean isReleased(long number) {
    return number < firstKept;
  }

  /** Deletes the files that were being kept for reuse. */
  public void deleteReusable() {
    keepAtMost(0);
  }

  /** Any loop may call this. {@code ready} runs on the preallocator's loop. */
  void requestSpare(long number, long salt, Consumer<JournalFile> ready) {
    loop.execute(() -> prepare(number, salt, ready));
  }

  private void prepare(long number, long salt, Consumer<JournalFile> ready) {
    if (isReleased(number)) {
      return; // The journal has rolled past this file meanwhile.
    }
    String temporary =
        reusable.isEmpty() ? FileKind.JOURNAL.temporaryName(number) : reusable.remove();
    try {
      boolean likelyRetained = retained.ceiling(number - FILES_LOOKED_BACK) != null;
      if (!likelyRetained && disk.freeBytes() / MIN_FREE_FILES_TO_FILL >= settings.fileBytes()) {
        fill(temporary);
      }
      ready.accept(JournalFile.create(disk, temporary, number, salt));
    } catch (DiskFullException e) {
      disk.delete(temporary);
      loop.schedule(DiskFullRetries.PREALLOCATION, () -> prepare(number, salt, ready));
    }
  }

  /** Flushes as it goes, so that the journal's own flush never waits behind much. */
  private void fill(String name) {
    try (DiskFile file = disk.openUncached(name)) {
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(FILL_STEP_BYTES, settings.bufferBytes()));
      for (long size = file.size(); size < settings.fileBytes(); size += zeros.capacity()) {
        file.write(size, zeros.clear());
        file.flush();
      }
    }
  }

  private void keepAtMost(int files) {
    while (reusable.size() > files) {
      disk.delete(reusable.remove());
    }
  }
}
