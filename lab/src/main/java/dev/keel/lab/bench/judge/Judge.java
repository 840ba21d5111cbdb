package dev.keel.lab.bench.judge;

import dev.keel.lab.bench.judge.Layout.Rows;
import dev.keel.lab.rules.Breach;
import dev.keel.lab.workload.Arrivals;
import dev.keel.lab.workload.Cast;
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

/** Holds the traces of a run against its schedule. */
public final class Judge {
  /** What one thread's tally may take for each second of the run. */
  private static final int TALLY_BYTES_A_SECOND = 32 << 10;

  private final Run run;
  private final Supplier<Tally> newTally;
  private final AtomicInteger nextBucket = new AtomicInteger();

  /** Buckets in memory share a third of the heap. One that needs more than that is judged alone. */
  private final int roomMib = mib(Runtime.getRuntime().maxMemory() / 3);

  private final Semaphore room = new Semaphore(roomMib, true);

  private Judge(Run run, Supplier<Tally> newTally) {
    this.run = run;
    this.newTally = newTally;
  }

  /**
   * Judges a run. It throws if a trace is unfinished or of another workload, or if the generator
   * broke its own rules.
   *
   * @param traces one from each generator process's {@link Recorder}
   * @param clockErrorNanos how far two of those processes' clocks may differ
   * @param scratch a directory for a file that is deleted again
   */
  public static Scores judge(Cast cast, List<Path> traces, long clockErrorNanos, Path scratch) {
    try {
      Path schedule = Files.createTempFile(Files.createDirectories(scratch), "schedule", ".trace");
      Layout layout = Layout.of(cast);
      try (Traces all = new Traces(layout)) {
        for (Path trace : traces) {
          all.open(trace);
        }
        writeSchedule(cast, layout, schedule);
        all.open(schedule);
        return score(cast, layout, all, clockErrorNanos);
      } finally {
        Files.delete(schedule);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeSchedule(Cast cast, Layout layout, Path file) {
    try (TraceWriter trace = new TraceWriter(file, layout)) {
      for (Arrivals event = new Arrivals(cast); event.next(); ) {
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

  private static Scores score(Cast cast, Layout layout, Traces traces, long clockErrorNanos) {
    Windows windows = new Windows(cast);
    Subscriptions subscriptions = new Subscriptions(cast);
    Supplier<Tally> newTally = () -> new Tally(cast, windows, subscriptions);
    Tally whole = newTally.get();
    traces.read(Layout.INVENTIONS, row -> invention(row, whole.breaches));
    Commits commits = new Commits(cast, traces, whole);
    Run run = new Run(cast, layout, traces, subscriptions, commits, clockErrorNanos);
    new Judge(run, newTally).judgeInParallel(threads(windows)).forEach(whole::merge);
    return new Figures(cast, windows, subscriptions, whole).scores();
  }

  private static void invention(Block.Numbers row, Breaches breaches) {
    StringBuilder what = new StringBuilder();
    for (int left = row.nextInt(); left > 0; left--) {
      what.append((char) row.next());
    }
    breaches.add(Breach.INVENTED, what::toString);
  }

  /** One for each core, as far as their tallies fit in an eighth of the heap. */
  private static int threads(Windows windows) {
    Runtime jvm = Runtime.getRuntime();
    return Math.clamp(
        jvm.maxMemory() / 8 / TALLY_BYTES_A_SECOND / windows.seconds(),
        1,
        jvm.availableProcessors());
  }

  private List<Tally> judgeInParallel(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<Tally>> tallies =
          Stream.generate(() -> CompletableFuture.supplyAsync(this::judgeBuckets, pool))
              .limit(threads)
              .toList();
      return tallies.stream().map(CompletableFuture::join).toList();
    }
  }

  private Tally judgeBuckets() {
    Tally tally = newTally.get();
    for (int number = nextBucket.getAndIncrement();
        number < run.layout().buckets();
        number = nextBucket.getAndIncrement()) {
      Bucket bucket = new Bucket(run, number, tally);
      int needMib = Math.min(roomMib, mib(bucket.bytes()));
      room.acquireUninterruptibly(needMib);
      try {
        bucket.judge();
      } finally {
        room.release(needMib);
      }
    }
    return tally;
  }

  private static int mib(long bytes) {
    return (int) (bytes >> 20) + 1;
  }
}
