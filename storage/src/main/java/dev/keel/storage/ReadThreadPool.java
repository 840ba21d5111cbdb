package dev.keel.storage;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.storage.sorted.SortedFile;
import dev.keel.storage.sorted.SortedFileSetReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that read sorted files for the data loop. Each request goes to the least busy. */
final class ReadThreadPool {
  static final Failure DAMAGED =
      Failure.refused(ErrorCode.MOVED, "This broker's copy of the segment is damaged.");

  private static final Logger LOG = LoggerFactory.getLogger(ReadThreadPool.class);

  private static final class Worker {
    final Loop loop;
    final SortedFileSetReader reader;
    int pending;

    Worker(Loop loop, SortedFileSetReader reader) {
      this.loop = loop;
      this.reader = reader;
    }
  }

  private final Loop data;
  private final List<Worker> workers = new ArrayList<>();

  ReadThreadPool(
      Host host, Disk disk, Loop data, StorageSettings settings, DamageNotifier damageNotifier) {
    this.data = data;
    for (int i = 0; i < settings.readers(); i++) {
      workers.add(
          new Worker(
              host.newLoop("reader-" + i),
              new SortedFileSetReader(disk, settings.sorted(), damageNotifier::reportSortedFile)));
    }
  }

  /**
   * Fails with {@code MOVED} if the search finds nothing. Any damage that it met is reported to the
   * data loop first.
   */
  <T> void search(Function<SortedFileSetReader, Optional<T>> search, Callback<T> done) {
    Worker worker = Collections.min(workers, Comparator.comparingInt(each -> each.pending));
    worker.pending++;
    worker.loop.execute(
        () -> {
          Result<T> result = attempt(search, worker.reader);
          data.execute(
              () -> {
                worker.pending--;
                done.complete(result);
              });
        });
  }

  /** Closes files, and runs {@code then} once no search begun so far can be using them. */
  void closeFiles(List<SortedFile> files, Runnable then) {
    closeFiles(0, files, then);
  }

  private void closeFiles(int index, List<SortedFile> files, Runnable then) {
    if (index == workers.size()) {
      then.run();
      return;
    }
    Worker worker = workers.get(index);
    worker.loop.execute(
        () -> {
          files.forEach(worker.reader::close);
          closeFiles(index + 1, files, then);
        });
  }

  static <T> Result<T> resultOf(Optional<T> found) {
    return found.map(Result::ok).orElse(Result.failed(DAMAGED));
  }

  private static <T> Result<T> attempt(
      Function<SortedFileSetReader, Optional<T>> search, SortedFileSetReader reader) {
    try {
      return resultOf(search.apply(reader));
    } catch (UncheckedIOException e) {
      LOG.error("{}", e.getMessage());
      return Result.refused(ErrorCode.UNAVAILABLE, "This broker cannot open its files just now.");
    }
  }
}
