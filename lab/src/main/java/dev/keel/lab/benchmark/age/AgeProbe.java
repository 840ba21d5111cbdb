package dev.keel.lab.benchmark.age;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.common.Bytes;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.storage.RaftLogStore;
import dev.keel.storage.SegmentStore;
import dev.keel.storage.Storage;
import dev.keel.storage.format.FileKind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The process that measures an aged disk. It starts the storage engine, gives it a Tidewater
 * broker's live load, reads old records, and deletes the older half of every topic.
 */
public final class AgeProbe {
  record Figures(
      int sortedFiles,
      long heapMib,
      long openFiles,
      TurnMeter.Turns turns,
      double coldReadMs,
      double deletionS,
      long checkpointsDuringDeletion,
      long refused,
      long wrongReads) {}

  private static final Duration TICK = Duration.ofMillis(20);
  static final int RECORDS_A_TICK = 225;
  static final int RECORD_BYTES = 270;
  private static final int DELETIONS_A_TICK = 100;
  private static final int READS = 10;
  private static final Duration LONGEST_DELETION = Duration.ofMinutes(10);

  private final AgePlan plan;
  private final Loop data;
  private final SegmentStore store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicLong refused = new AtomicLong();
  private long longestReadNanos;
  private long wrongReads;

  private AgeProbe(AgePlan plan, Loop data, SegmentStore store) {
    this.plan = plan;
    this.data = data;
    this.store = store;
  }

  /** Takes the directory and the days, and prints {@link Figures} as JSON. */
  public static void main(String[] arguments) throws IOException {
    var plan = new AgePlan(Integer.parseInt(arguments[1]));
    var turns = new TurnMeter();
    try (RealDisk real = RealDisk.open(Path.of(arguments[0]));
        RealHost host = new RealHost("probe", AgeProbe::halt, turns)) {
      var disk = new CountingDisk(real);
      Loop data = host.newLoop("data");
      Loop control = host.newLoop("control");
      Storage storage =
          Storage.open(host, disk, control, data, AgePlan.whileMeasuring(), units -> {});
      // The vnode's snapshot is the broker's to measure.
      var dropped = new CompletableFuture<Boolean>();
      RaftLogStore raftLogs = storage.raftLogs();
      control.execute(
          () -> {
            raftLogs.takeRecovered().keySet().forEach(group -> raftLogs.replace(group, List.of()));
            raftLogs.afterFlush(() -> dropped.complete(true));
          });
      dropped.join();
      Figures figures = new AgeProbe(plan, data, storage.segments()).measure(disk, turns);
      System.out.println(new ObjectMapper().writeValueAsString(figures));
    }
  }

  private Figures measure(CountingDisk disk, TurnMeter turns) {
    int files = FileKind.SORTED.numbers(disk).size();
    System.gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    turns.begin();
    data.execute(() -> data.every(TICK, this::appendLiveRecords));
    readOldRecords(0);

    long checkpoints = disk.checkpoints.get();
    long began = System.nanoTime();
    data.execute(() -> deleteOlderHalf(0));
    // The files at the boundary are only partly dead.
    while (disk.deletedSortedFiles.get() < files / 2 - files / 100) {
      if (System.nanoTime() - began > LONGEST_DELETION.toNanos()) {
        throw new IllegalStateException("The deleted history's files are still there.");
      }
      LockSupport.parkNanos(TICK.toNanos());
    }
    long deletionNanos = System.nanoTime() - began;
    readOldRecords(plan.hours() / 2);
    return new Figures(
        files,
        heapBytes >> 20,
        disk.mostOpen.get(),
        turns.longest(),
        millis(longestReadNanos),
        Duration.ofNanos(deletionNanos).toMillis() / 1e3,
        disk.checkpoints.get() - checkpoints,
        refused.get(),
        wrongReads);
  }

  private void appendLiveRecords() {
    for (int slot = 0; slot < RECORDS_A_TICK; slot++) {
      SegmentId segment = AgePlan.segment(plan.hours(), slot);
      if (store.isOverloaded() || store.isFull()) {
        refused.incrementAndGet();
      } else {
        byte[] record = new byte[RECORD_BYTES];
        data.random().nextBytes(record);
        store.append(segment, AgePlan.batch(store.end(segment), Bytes.wrap(record)));
      }
    }
  }

  private void readOldRecords(int fromHour) {
    read(AgePlan.SILENT, 0);
    read(AgePlan.SILENT, 1);
    for (int i = 0; i < READS; i++) {
      read(AgePlan.DAILY, random.nextInt(plan.days()));
      read(AgePlan.segment(random.nextInt(fromHour, plan.hours()), i), 1);
    }
  }

  private void read(SegmentId segment, long position) {
    var answer = new CompletableFuture<Result<List<Batch>>>();
    long began = System.nanoTime();
    data.execute(() -> store.read(segment, position, position + 1, 1, answer::complete));
    Result<List<Batch>> result = answer.join();
    longestReadNanos = Math.max(longestReadNanos, System.nanoTime() - began);
    wrongReads += result.equals(Result.ok(List.of(AgePlan.batch(segment, position)))) ? 0 : 1;
  }

  private void deleteOlderHalf(int firstTopic) {
    long lowestKept = AgePlan.firstNumberOf(plan.hours() / 2);
    for (int topic = firstTopic; topic < firstTopic + DELETIONS_A_TICK; topic++) {
      store.deleteBelow(new SegmentId(new TopicId(topic), lowestKept));
    }
    if (firstTopic + DELETIONS_A_TICK < AgePlan.TOPICS) {
      data.schedule(TICK, () -> deleteOlderHalf(firstTopic + DELETIONS_A_TICK));
    }
  }

  static double millis(long nanos) {
    return Math.round(nanos / 1e5) / 10.0;
  }

  static void halt(Throwable fatal) {
    fatal.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }
}
