package dev.keel.runtime.real;

import dev.keel.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** An open file. It has no position of its own, so threads share it without a lock. */
final class RealFile implements DiskFile {

  private final Path path;
  private final AsynchronousFileChannel channel;
  private final int transferBytes;
  private final LongConsumer flushTimes;
  private final Consumer<DiskFile> onClose;

  /** No call to the system moves more than {@code transferBytes}. */
  RealFile(
      Path path,
      AsynchronousFileChannel channel,
      int transferBytes,
      LongConsumer flushTimes,
      Consumer<DiskFile> onClose) {
    this.flushTimes = flushTimes;
    this.path = path;
    this.channel = channel;
    this.transferBytes = transferBytes;
    this.onClose = onClose;
  }

  @Override
  public long size() {
    return FileOperations.get("measure", path, channel::size);
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    FileOperations.run("read", path, () -> transfer(offset, into, channel::read));
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    FileOperations.grow(
        "write",
        path,
        () -> {
          transfer(offset, from, channel::write);
          return from;
        });
  }

  /** A file system may compress zeros, or leave a hole for them. */
  @Override
  public void occupy(long offset, int bytes) {
    byte[] noise = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(noise);
    write(offset, ByteBuffer.wrap(noise));
  }

  @Override
  public void truncate(long size) {
    FileOperations.run("truncate", path, () -> channel.truncate(size));
  }

  /** This is fdatasync, which covers the file's size but spares the write of its times. */
  @Override
  public void flush() {
    long began = System.nanoTime();
    FileOperations.run("flush", path, () -> channel.force(false));
    flushTimes.accept(System.nanoTime() - began);
  }

  @Override
  public void close() {
    onClose.accept(this);
    FileOperations.run("close", path, channel::close);
  }

  /** One call to the system, which may stop short. */
  void readOnce(long offset, ByteBuffer into) {
    FileOperations.run(
        "read", path, () -> UninterruptibleFiles.resultOf(channel.read(into, offset)));
  }

  private void transfer(
      long offset, ByteBuffer buffer, BiFunction<ByteBuffer, Long, Future<Integer>> move)
      throws IOException {
    long next = offset;
    while (buffer.hasRemaining()) {
      int length = Math.min(buffer.remaining(), transferBytes);
      int moved =
          UninterruptibleFiles.resultOf(move.apply(buffer.slice(buffer.position(), length), next));
      if (moved < 0) {
        return;
      }
      buffer.position(buffer.position() + moved);
      next += moved;
    }
  }
}
