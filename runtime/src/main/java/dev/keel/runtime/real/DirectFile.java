package dev.keel.runtime.real;

import dev.keel.runtime.ForwardingFile;
import java.nio.ByteBuffer;

/**
 * A file that was opened for direct I/O, which moves only whole, aligned blocks. So a write is
 * widened: backwards with what the file holds, and forwards with zeros.
 */
final class DirectFile extends ForwardingFile {
  static final int BLOCK_BYTES = 4 << 10;

  /** A write of 2 MiB is one call, wherever in a block it begins. */
  private static final int STAGE_BYTES = (2 << 20) + BLOCK_BYTES;

  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final ThreadLocal<ByteBuffer> STAGE =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(STAGE_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

  private final RealFile file;

  /** The start of the block in which the last write ended, so that the next need not read it. */
  private final byte[] lastBlock = new byte[BLOCK_BYTES];

  private long lastEnd;

  DirectFile(RealFile file) {
    super(file);
    this.file = file;
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    for (long at = offset; from.hasRemaining(); at = lastEnd) {
      int before = (int) (at % BLOCK_BYTES);
      int length = Math.min(from.remaining(), STAGE_BYTES - before);
      int end = before + length;
      ByteBuffer stage = stageUpTo(at);
      stage.put(before, from, from.position(), length).put(end, ZEROS, 0, roundUp(end) - end);
      lastEnd = -1;
      file.write(at - before, stage.slice(0, roundUp(end)));
      stage.get(end - end % BLOCK_BYTES, lastBlock, 0, end % BLOCK_BYTES);
      lastEnd = at + length;
      from.position(from.position() + length);
    }
  }

  @Override
  public void read(long offset, ByteBuffer into) {

    for (long at = offset; into.hasRemaining(); ) {
      int before = (int) (at % BLOCK_BYTES);
      int wanted = Math.min(into.remaining(), STAGE_BYTES - before);
      ByteBuffer stage = STAGE.get().slice(0, roundUp(before + wanted));
      file.readOnce(at - before, stage);
      int length = Math.min(wanted, stage.position() - before);
      if (length <= 0) {
        return;
      }
      into.put(stage.slice(before, length));
      at += length;
    }
  }

  @Override
  public void truncate(long size) {
    lastEnd = -1;
    file.truncate(size);
  }

  /** This thread's buffer, holding what comes before {@code offset} in its block. */
  private ByteBuffer stageUpTo(long offset) {
    ByteBuffer stage = STAGE.get();
    int before = (int) (offset % BLOCK_BYTES);
    if (offset == lastEnd) {
      stage.put(0, lastBlock, 0, before);
    } else if (before > 0) {
      file.readOnce(offset - before, stage.put(0, ZEROS).slice(0, BLOCK_BYTES));
    }
    return stage;
  }

  private static int roundUp(int bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
