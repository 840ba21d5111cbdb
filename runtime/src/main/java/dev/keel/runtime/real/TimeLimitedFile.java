package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import dev.keel.runtime.MachineFile;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses a file on a thread of its own, so that a volume which hangs delays its caller only once, and
 * briefly. The latest contents are written when the volume answers again. One thread at a time may
 * use it.
 */
final class TimeLimitedFile implements MachineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimeLimitedFile.class);

  /** A start may wait long, since what it reads may be the only sign of a rollback. */
  static final Duration READ_LIMIT = Duration.ofSeconds(10);

  /** Acknowledgments wait for a write. */
  static final Duration WRITE_LIMIT = Duration.ofMillis(250);

  private static final long IDLE_SECONDS = 10;

  private final MachineFile file;
  private final Duration readLimit;
  private final Duration writeLimit;
  private final Executor thread;
  private Future<?> last = CompletableFuture.completedFuture(null);
  private boolean hasWarned;

  TimeLimitedFile(
      MachineFile file, ThreadFactory threads, Duration readLimit, Duration writeLimit) {
    this.file = file;
    this.readLimit = readLimit;
    this.writeLimit = writeLimit;
    this.thread =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(1),
            threads,
            new ThreadPoolExecutor.DiscardOldestPolicy());
  }

  @Override
  public Optional<Bytes> read() {
    var task = new FutureTask<>(file::read);
    return run(task, readLimit) ? task.resultNow() : Optional.empty();
  }

  @Override
  public void write(Bytes contents) {
    run(new FutureTask<>(() -> file.write(contents), contents), writeLimit);
  }

  @Override
  public String path() {
    return file.path();
  }

  /** Says whether the task is done. It does not wait while an earlier one is overdue. */
  private boolean run(FutureTask<?> task, Duration limit) {
    boolean isOverdue = !last.isDone();
    last = task;
    thread.execute(task);
    try {
      task.get(isOverdue ? 0 : limit.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException e) {
      warnOnce();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw new IllegalStateException("A machine's file never fails.", e);
    }
    return false;
  }

  private void warnOnce() {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "The volume of {} does not answer. Whenever that is so, only peers can tell if the data volume is restored from a snapshot.",
          path());
    }
  }
}
