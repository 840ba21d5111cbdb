package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.analysis.TraceLayout.Rows;
import dev.keel.lab.benchmark.workload.Arrivals;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.checker.rules.ViolationKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks the traces of a benchmark run against its schedule, and computes its scores. */
public final class RunAnalyzer {
  /** What one thread's accumulator may take for each second of the run. */
  private static final int ACCUMULATOR_BYTES_A_SECOND = 32 << 10;

  private final AnalysisContext run;
  private final Supplier<LatencyAccumulator> newAccumulator;
  private final AtomicInteger nextBucket = new AtomicInteger();

  /** Buckets in memory share a third of the heap. One that needs more than that is judged alone. */
  private final int roomMib = mib(Runtime.getRuntime().maxMemory() / 3);

  private final Semaphore room = new Semaphore(roomMib, true);

  private RunAnalyzer(AnalysisContext run, Supplier<LatencyAccumulator> newAccumulator) {
    this.run = run;
    this.newAccumulator = newAccumulator;
  }

  /**
   * Judges a run. It throws if a trace is unfinished or of another workload, or if the generator
   * broke its own rules.
   *
   * @param traces one from each generator process's {@link TraceRecorder}
   * @param clockErrorNanos how far two of those processes' clocks may differ
   * @param scratch a directory for a file that is deleted again
   */
  public static Scores judge(
      Population population, List<Path> traces, long clockErrorNanos, Path scratch) {
    try {
      Path schedule = Files.createTempFile(Files.createDirectories(scratch), "schedule", ".trace");
      TraceLayout layout = TraceLayout.of(population);
      try (Traces all = new Traces(layout)) {
        for (Path trace : traces) {
          all.open(trace);
        }
        writeSchedule(population, layout, schedule);
        all.open(schedule);
        return score(population, layout, all, clockErrorNanos);
      } finally {
        Files.delete(schedule);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeSchedule(Population population, TraceLayout layout, Path file) {
    try (TraceWriter trace = new TraceWriter(file, layout)) {
      for (Arrivals event = new Arrivals(population); event.next(); ) {
        trace.add(
            layout.stream(Rows.SCHEDULED, event.topic(), event.key()),
            event.id(),
            event.topic(),
            event.key(),
            event.feed(),
            event.intendedNanos());
      }
    }
  }

  private static Scores score(
      Population population, TraceLayout layout, Traces traces, long clockErrorNanos) {
    MeasurementWindows windows = new MeasurementWindows(population);
    SubscriptionIndex subscriptions = new SubscriptionIndex(population);
    Supplier<LatencyAccumulator> newAccumulator =
        () -> new LatencyAccumulator(population, windows, subscriptions);
    LatencyAccumulator whole = newAccumulator.get();
    traces.read(TraceLayout.INVENTIONS, row -> invention(row, whole.breaches));
    CommitIndex commits = new CommitIndex(population, traces, whole);
    AnalysisContext run =
        new AnalysisContext(population, layout, traces, subscriptions, commits, clockErrorNanos);
    new RunAnalyzer(run, newAccumulator).judgeInParallel(threads(windows)).forEach(whole::merge);
    return new ScoreCalculator(population, windows, subscriptions, whole).scores();
  }

  private static void invention(TraceBlock.Numbers row, ViolationCounts breaches) {
    StringBuilder what = new StringBuilder();
    for (int left = row.nextInt(); left > 0; left--) {
      what.append((char) row.next());
    }
    breaches.add(ViolationKind.INVENTED, what::toString);
  }

  /** One for each core, as far as their tallies fit in an eighth of the heap. */
  private static int threads(MeasurementWindows windows) {
    Runtime jvm = Runtime.getRuntime();
    return Math.clamp(
        jvm.maxMemory() / 8 / ACCUMULATOR_BYTES_A_SECOND / windows.seconds(),
        1,
        jvm.availableProcessors());
  }

  private List<LatencyAccumulator> judgeInParallel(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<LatencyAccumulator>> accumulators =
          Stream.generate(() -> CompletableFuture.supplyAsync(this::judgeBuckets, pool))
              .limit(threads)
              .toList();
      return accumulators.stream().map(CompletableFuture::join).toList();
    }
  }

  private LatencyAccumulator judgeBuckets() {
    LatencyAccumulator accumulator = newAccumulator.get();
    for (int number = nextBucket.getAndIncrement();
        number < run.layout().buckets();
        number = nextBucket.getAndIncrement()) {
      KeyBucket bucket = new KeyBucket(run, number, accumulator);
      int needMib = Math.min(roomMib, mib(bucket.bytes()));
      room.acquireUninterruptibly(needMib);
      try {
        bucket.judge();
      } finally {
        room.release(needMib);
      }
    }
    return accumulator;
  }

  private static int mib(long bytes) {
    return (int) (bytes >> 20) + 1;
  }
}
