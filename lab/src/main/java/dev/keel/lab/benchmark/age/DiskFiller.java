package dev.keel.lab.benchmark.age;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.storage.SegmentStore;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.SegmentChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Writes an {@link AgePlan} through the storage engine itself, on a disk that skips fsyncs. */
final class DiskFiller {
  private static final Duration PAUSE_WHEN_OVERLOADED = Duration.ofMillis(10);

  private final AgePlan plan;
  private final Loop data;
  private final SegmentStore store;
  private final CompletableFuture<Void> done;

  private DiskFiller(AgePlan plan, Loop data, SegmentStore store, CompletableFuture<Void> done) {
    this.plan = plan;
    this.data = data;
    this.store = store;
    this.done = done;
  }

  static void fill(AgePlan plan, Path directory) {
    var done = new CompletableFuture<Void>();
    var sample =
        new SegmentChange.Append(AgePlan.DAILY, BatchHeader.of(AgePlan.batch(AgePlan.DAILY, 0)));
    StorageSettings settings =
        AgePlan.whileFilling((long) AgePlan.OPEN_SEGMENTS * sample.sizeBytes());
    try (RealDisk disk = RealDisk.open(directory);
        RealHost host = new RealHost("filler", AgeProbe::halt)) {
      Loop data = host.newLoop("data");
      Storage storage =
          Storage.open(
              host, new UnsyncedDisk(disk), host.newLoop("control"), data, settings, units -> {});
      data.execute(() -> new DiskFiller(plan, data, storage.segments(), done).write(0));
      done.join();
      // The sorter lags. Its last files come with a timed sort, and so does a checkpoint of them.
      while (FileKind.SORTED.numbers(disk).size() < plan.files() - plan.files() / 100) {
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
      LockSupport.parkNanos(settings.sortPeriod().plusSeconds(1).toNanos());
    }
  }

  private void write(int file) {
    if (file == plan.files()) {
      done.complete(null);
    } else if (store.isOverloaded()) {
      data.schedule(PAUSE_WHEN_OVERLOADED, () -> write(file));
    } else {
      appendRound(file);
      store.afterFlush(() -> write(file + 1));
    }
  }

  private void appendRound(int file) {
    boolean isLast = file == plan.files() - 1;
    int hour = plan.hourOf(file);
    for (int slot = 0; slot < AgePlan.OPEN_SEGMENTS; slot++) {
      append(AgePlan.segment(hour, slot));
      if (isLast || plan.hourOf(file + 1) != hour) {
        store.markComplete(AgePlan.segment(hour, slot));
      }
    }
    if (plan.beginsDay(file)) {
      append(AgePlan.DAILY);
    }
    if (file == 0 || isLast) {
      append(AgePlan.SILENT);
    }
  }

  private void append(SegmentId segment) {
    store.append(segment, AgePlan.batch(segment, store.end(segment)));
  }

  private static final class UnsyncedDisk extends ForwardingDisk {
    UnsyncedDisk(Disk disk) {
      super(disk);
    }

    @Override
    public DiskFile open(String name) {
      return unsynced(super.open(name));
    }

    @Override
    public DiskFile openUncached(String name) {
      return unsynced(super.openUncached(name));
    }

    @Override
    public void flushDirectory() {}

    private static DiskFile unsynced(DiskFile file) {
      return new ForwardingFile(file) {
        @Override
        public void flush() {}
      };
    }
  }
}
