package dev.keel.runtime.real;

import dev.keel.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** An open file. It has no position of its own, so threads share it without a lock. */
final class RealFile implements DiskFile {
  /**
   * The JDK moves a heap buffer through a direct one as large, and the thread then keeps that for
   * good. So it is never shown more than this at a time.
   */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path path;
  private final AsynchronousFileChannel channel;
  private final Consumer<DiskFile> onClose;

  RealFile(Path path, AsynchronousFileChannel channel, Consumer<DiskFile> onClose) {
    this.path = path;
    this.channel = channel;
    this.onClose = onClose;
  }

  @Override
  public long size() {
    return Io.get("measure", path, channel::size);
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    Io.run("read", path, () -> transfer(offset, into, channel::read));
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    Io.grow(
        "write",
        path,
        () -> {
          transfer(offset, from, channel::write);
          return from;
        });
  }

  @Override
  public void truncate(long size) {
    Io.run("truncate", path, () -> channel.truncate(size));
  }

  /** This is fdatasync, which covers the file's size but spares the write of its times. */
  @Override
  public void flush() {
    Io.run("flush", path, () -> channel.force(false));
  }

  @Override
  public void close() {
    onClose.accept(this);
    Io.run("close", path, channel::close);
  }

  private static void transfer(
      long offset, ByteBuffer buffer, BiFunction<ByteBuffer, Long, Future<Integer>> move)
      throws IOException {
    long next = offset;
    while (buffer.hasRemaining()) {
      int length = Math.min(buffer.remaining(), MAX_TRANSFER_BYTES);
      int moved =
          Uninterruptible.resultOf(move.apply(buffer.slice(buffer.position(), length), next));
      if (moved < 0) {
        return;
      }
      buffer.position(buffer.position() + moved);
      next += moved;
    }
  }
}
