package dev.keel.lab.benchmark.age;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.ForwardingDisk;
import dev.keel.runtime.ForwardingFile;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.storage.RaftLogStore;
import dev.keel.storage.SegmentStore;
import dev.keel.storage.Storage;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.format.BatchHeader;
import dev.keel.storage.format.FileKind;
import dev.keel.storage.journal.SegmentChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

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

  /**
   * @param newLogs gives the records that replace some of the disk's Raft logs
   * @param files the copies and files to write, if any
   */
  static void fill(
      Path directory,
      Function<RaftLogStore, Map<VnodeId, List<Bytes>>> newLogs,
      Optional<AgePlan> files) {
    var sample =
        new SegmentChange.Append(AgePlan.DAILY, BatchHeader.of(AgePlan.batch(AgePlan.DAILY, 0)));
    StorageSettings settings =
        AgePlan.whileFilling((long) AgePlan.OPEN_SEGMENTS * sample.sizeBytes());
    try (RealDisk disk = RealDisk.open(directory);
        RealHost host = new RealHost("filler", AgeProbe::halt)) {
      Loop control = host.newLoop("control");
      Loop data = host.newLoop("data");
      Storage storage =
          Storage.open(host, new UnsyncedDisk(disk), control, data, settings, units -> {});
      var flushed = new CompletableFuture<Void>();
      control.execute(() -> replaceLogs(storage.raftLogs(), newLogs, flushed));
      flushed.join();
      files.ifPresent(plan -> writeFiles(plan, data, storage.segments(), disk));
    }
  }

  /** It rewrites the logs on request, as Raft does, so that the journal is trimmed. */
  private static void replaceLogs(
      RaftLogStore raftLogs,
      Function<RaftLogStore, Map<VnodeId, List<Bytes>>> newLogs,
      CompletableFuture<Void> flushed) {
    Map<VnodeId, List<Bytes>> logs = new HashMap<>(raftLogs.takeRecovered());
    logs.putAll(newLogs.apply(raftLogs));
    logs.forEach(raftLogs::replace);
    raftLogs.onRewriteRequested(group -> raftLogs.replace(group, requireNonNull(logs.get(group))));
    raftLogs.afterFlush(() -> flushed.complete(null));
  }

  private static void writeFiles(AgePlan plan, Loop data, SegmentStore store, Disk disk) {
    var done = new CompletableFuture<Void>();
    data.execute(() -> new DiskFiller(plan, data, store, done).write(0));
    done.join();
    // The sorter lags. Its last files come with a timed sort, and so does a checkpoint of them.
    while (FileKind.SORTED.numbers(disk).size() < plan.files() - plan.files() / 100) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
    LockSupport.parkNanos(StorageSettings.DEFAULT.sortPeriod().plusSeconds(1).toNanos());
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
