package dev.keel.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.cli.terminal.CommandException;
import dev.keel.client.ReadRecord;
import dev.keel.common.Bytes;
import dev.keel.common.Done;
import dev.keel.gateway.json.Json;
import dev.keel.gateway.json.RecordJson;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Writes records to standard output, and unlike {@code System.out} knows whether it has. */
final class RecordPrinter {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration WRITE_TIMEOUT_AFTER_INTERRUPT = Duration.ofSeconds(2);

  private final OutputStream out =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);

  /** On two cores the common pool has one thread, and a blocked write would hold up its timeout. */
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("keel-stdout").daemon().factory());

  private final boolean json;
  private final CompletableFuture<Void> writeTimedOut;

  RecordPrinter(boolean json, CompletableFuture<Done> interrupt) {
    this.json = json;
    this.writeTimedOut =
        interrupt.thenRunAsync(
            () -> {},
            CompletableFuture.delayedExecutor(
                WRITE_TIMEOUT_AFTER_INTERRUPT.toMillis(), TimeUnit.MILLISECONDS));
  }

  /**
   * Says whether all were written. They are not if the reader has gone, as {@code head} does, or if
   * it has stopped reading and this process is interrupted.
   */
  boolean print(List<ReadRecord> records) {
    var writing = CompletableFuture.supplyAsync(() -> writeAll(records), writer);
    CompletableFuture.anyOf(writing, writeTimedOut).join();
    return writing.getNow(false);
  }

  private boolean writeAll(List<ReadRecord> records) {
    try {
      for (ReadRecord record : records) {
        write(record);
      }
      out.flush();
      return true;
    } catch (IOException e) {
      if ("Broken pipe".equals(e.getMessage())) {
        return false;
      }
      throw new CommandException("Standard output cannot be written: " + e.getMessage() + ".");
    }
  }

  private void write(ReadRecord record) throws IOException {
    if (json) {
      out.write(Json.print(RecordJson.of(record)).getBytes(UTF_8));
    } else {
      write(record.key());
      out.write('\t');
      write(record.value());
    }
    out.write('\n');
  }

  private void write(Bytes bytes) throws IOException {
    out.write(bytes.array(), bytes.offset(), bytes.length());
  }
}
