package dev.keel.lab.bench.judge;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers rows into a block for each stream, and writes full blocks on a thread of its own. Callers
 * wait only if the disk falls 256 MiB behind.
 */
final class TraceWriter implements AutoCloseable {
  private static final int MOST_WAITING_BLOCKS = (256 << 20) / Block.MOST_BYTES;

  private final BlockingQueue<Block> full = new LinkedBlockingQueue<>(MOST_WAITING_BLOCKS);
  private final Block end = new Block(Block.END);
  private final List<Filling> streams;
  private final CompletableFuture<Void> written = new CompletableFuture<>();
  private volatile boolean closed;

  TraceWriter(Path file, Layout layout) {
    streams = IntStream.range(0, layout.streams()).mapToObj(Filling::new).toList();
    end.add(new long[] {layout.fingerprint()});
    try {
      OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 18);
      Thread.ofPlatform().name("trace").daemon().start(() -> writeAll(out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A row that comes after {@link #close} is dropped: the run is over. */
  void add(int stream, long... row) {
    streams.get(stream).add(row);
  }

  /** Returns once all is written, and throws if anything could not be. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      streams.forEach(Filling::flush);
      enqueue(end);
    }
    written.join();
  }

  private void writeAll(OutputStream out) {
    try (out) {
      Block block;
      do {
        block = full.take();
        block.writeTo(out);
      } while (!block.equals(end));
    } catch (IOException | InterruptedException e) {
      written.completeExceptionally(e);
    }
    written.complete(null);
  }

  /** An interrupt must not cost a block, since a trace with rows missing could hide a breach. */
  private void enqueue(Block block) {
    while (!written.isDone() && !full.offer(block)) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private final class Filling {
    private final int stream;
    private @Nullable Block block;

    Filling(int stream) {
      this.stream = stream;
    }

    synchronized void add(long[] row) {
      if (closed) {
        return;
      }
      if (block == null || !block.hasRoomFor(row)) {
        flush();
        block = new Block(stream);
      }
      block.add(row);
    }

    synchronized void flush() {
      if (block != null) {
        enqueue(block);
        block = null;
      }
    }
  }
}
