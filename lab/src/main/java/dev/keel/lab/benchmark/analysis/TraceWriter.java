package dev.keel.lab.benchmark.analysis;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes rows from any thread, and on one of its own sorts them into a block for each stream and
 * writes those. One thread's rows keep their order. Callers wait only if the disk falls 256 MiB
 * behind.
 */
final class TraceWriter implements AutoCloseable {
  /** Enough that busy threads seldom share one, and so find theirs in their own cache. */
  private static final int TRAYS = 61;

  private static final int TRAY_NUMBERS = 1 << 13;
  private static final int MOST_WAITING = (256 << 20) / (TRAY_NUMBERS * Long.BYTES);

  private final BlockingQueue<LongBuffer> full = new LinkedBlockingQueue<>(MOST_WAITING);
  private final RowBuffer[] trays =
      Stream.generate(RowBuffer::new).limit(TRAYS).toArray(RowBuffer[]::new);
  private final TraceLayout layout;
  private final CompletableFuture<Void> written = new CompletableFuture<>();
  private volatile boolean closed;

  TraceWriter(Path file, TraceLayout layout) {
    this.layout = layout;
    try {
      OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 18);
      Thread.ofPlatform().name("trace").daemon().start(() -> writeAll(out));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A row that comes after {@link #close} is dropped: the run is over. */
  void add(int stream, long... row) {
    trays[(int) (Thread.currentThread().threadId() % TRAYS)].add(stream, row);
  }

  /** Returns once all is written, and throws if anything could not be. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      Arrays.stream(trays).forEach(RowBuffer::flush);
      enqueue(LongBuffer.allocate(0));
    }
    written.join();
  }

  private void writeAll(OutputStream out) {
    @Nullable TraceBlock[] blocks = new TraceBlock[layout.streams()];
    try (out) {
      for (LongBuffer rows = full.take(); rows.hasRemaining(); rows = full.take()) {
        sort(rows, blocks, out);
      }
      for (TraceBlock block : blocks) {
        if (block != null) {
          block.writeTo(out);
        }
      }
      TraceBlock end = new TraceBlock(TraceBlock.END);
      end.add(new long[] {layout.fingerprint()});
      end.writeTo(out);
    } catch (IOException | InterruptedException | RuntimeException e) {
      written.completeExceptionally(e);
    }
    written.complete(null);
  }

  private static void sort(LongBuffer rows, @Nullable TraceBlock[] blocks, OutputStream out)
      throws IOException {
    while (rows.hasRemaining()) {
      int stream = (int) rows.get();
      long[] row = new long[(int) rows.get()];
      rows.get(row);
      TraceBlock block = blocks[stream];
      if (block == null || !block.hasRoomFor(row)) {
        if (block != null) {
          block.writeTo(out);
        }
        block = new TraceBlock(stream);
        blocks[stream] = block;
      }
      block.add(row);
    }
  }

  /** An interrupt must not cost a row, since a trace with rows missing could hide a breach. */
  private void enqueue(LongBuffer rows) {
    while (!written.isDone() && !full.offer(rows)) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Rows as they come, each led by its stream and its length. */
  private final class RowBuffer {
    private LongBuffer rows = LongBuffer.allocate(0);

    synchronized void add(int stream, long[] row) {
      if (closed) {
        return;
      }
      if (rows.remaining() < 2 + row.length) {
        flush();
        rows = LongBuffer.allocate(TRAY_NUMBERS);
      }
      rows.put(stream).put(row.length).put(row);
    }

    synchronized void flush() {
      if (rows.position() > 0) {
        enqueue(rows.flip());
        rows = LongBuffer.allocate(0);
      }
    }
  }
}
