package dev.keel.storage.journal;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.Loop;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * How many units the journal has flushed, kept outside the journal's files, so that {@link
 * JournalReplay} can tell a lost tail from a torn one.
 *
 * <p>The watermark is written after a group's fsync, so it is never ahead of an undamaged journal,
 * and before the group is acknowledged, so it covers every acknowledgment when the process dies.
 * Its own fsync runs in the background, so a power cut can roll it back to the last such fsync.
 *
 * <p>The methods belong to the journal's loop.
 */
public final class FlushWatermarkFile {
  public static final String FILE = "watermark";

  private static final int BYTES = Long.BYTES + ChunkWriter.CHECKSUM_BYTES;
  private static final Duration MIN_PAUSE = Duration.ofMillis(50);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(1);

  /**
   * The pause after an fsync is this many times its length, to leave a slow disk to the journal.
   */
  private static final int PAUSE_FACTOR = 9;

  private final Loop journalLoop;
  private final Loop flushLoop;
  private final DiskFile file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);
  private boolean dirty;
  private boolean flushingOrPausing;

  /** Blocks until the file durably says {@code recoveredUnits}. {@code flushLoop} may block. */
  public FlushWatermarkFile(Disk disk, Loop journalLoop, Loop flushLoop, long recoveredUnits) {
    this.journalLoop = journalLoop;
    this.flushLoop = flushLoop;
    this.file = disk.open(FILE);
    write(recoveredUnits);
    file.flush();
    disk.flushDirectory();
  }

  /** It is 0 if the checksum is wrong, which may be a torn write and is no evidence of a loss. */
  public static long read(Disk disk) {
    return disk.readAll(FILE)
        .flatMap(contents -> ChunkReader.find(contents.buffer(), 0, BYTES))
        .map(ByteBuffer::getLong)
        .orElse(0L);
  }

  void advanceTo(long flushedUnits) {
    write(flushedUnits);
    dirty = true;
    flushIfDue();
  }

  private void write(long units) {
    ChunkWriter out = new ChunkWriter(file, 0, buffer);
    out.putLong(units);
    out.endChunk();
    out.drain();
  }

  private void flushIfDue() {
    if (dirty && !flushingOrPausing) {
      dirty = false;
      flushingOrPausing = true;
      flushLoop.execute(this::flush);
    }
  }

  private void flush() {
    long beganNanos = flushLoop.nanoTime();
    file.flush();
    long flushNanos = flushLoop.nanoTime() - beganNanos;
    journalLoop.execute(() -> pauseAfter(flushNanos));
  }

  private void pauseAfter(long flushNanos) {
    long pauseNanos =
        Math.clamp(flushNanos * PAUSE_FACTOR, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos());
    journalLoop.schedule(
        Duration.ofNanos(pauseNanos),
        () -> {
          flushingOrPausing = false;
          flushIfDue();
        });
  }
}
