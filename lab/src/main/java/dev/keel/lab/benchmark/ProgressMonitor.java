package dev.keel.lab.benchmark;

import dev.keel.lab.benchmark.control.GeneratorPool;
import dev.keel.lab.benchmark.generator.GeneratorCounts;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Polls the generators once a second, prints progress, and keeps the counts that some figures need.
 */
final class ProgressMonitor {
  private static final long SECOND = TimeSpan.nanos(1);

  /** Deliveries must have stood still this long for the drain to end early. */
  private static final int QUIET_SECONDS = 2;

  /**
   * Those made twice can make up the count while others are only stalled, so it then takes longer.
   */
  private static final int QUIET_SECONDS_AFTER_REPEATS = 12;

  private final GeneratorPool generatorPool;
  private final Population population;
  private final long zeroNanoTime;
  private final Consumer<String> progress;
  private final List<GeneratorCounts> bySecond = new ArrayList<>();
  private volatile GeneratorCounts latest;

  ProgressMonitor(
      GeneratorPool generatorPool,
      Population population,
      long zeroNanoTime,
      Consumer<String> progress)
      throws IOException {
    this.generatorPool = generatorPool;
    this.population = population;
    this.zeroNanoTime = zeroNanoTime;
    this.progress = progress;
    this.latest = generatorPool.counts();
  }

  /** Watches until a time in the run, and gives the counts as of then. */
  GeneratorCounts until(long nanos) throws IOException, InterruptedException {
    while (bySecond.size() * SECOND < nanos) {
      nextSecond();
    }
    sleepUntil(nanos);
    return generatorPool.counts();
  }

  /** Watches until all has been delivered, or the drain's time is up. */
  void drain() throws IOException, InterruptedException {
    Workload workload = population.workload();
    long start = workload.lastPhase().toNanos();
    long limit = start + Workload.DRAIN.toNanos();
    // Every churn and fault window is let run out, so that what it holds is seen.
    Stream<TimeSpan> windows =
        Stream.concat(
            population.churn().stream().map(Population.Replacement::window),
            workload.faults().stream().map(ScheduledFault::window));
    until(
        Math.min(
            limit,
            Math.max(
                start + QUIET_SECONDS * SECOND,
                windows.mapToLong(TimeSpan::toNanos).max().orElse(0))));
    while (!isDrained() && bySecond.size() * SECOND <= limit) {
      nextSecond();
    }
  }

  long[] recordsSent() {
    return latest.recordsSent().stream().mapToLong(count -> count).toArray();
  }

  /** The extra requests of each second that lies in a span. */
  LongStream extraRequestsIn(TimeSpan span) {
    return IntStream.range(1, bySecond.size())
        .filter(second -> span.overlaps(new TimeSpan((second - 1) * SECOND, second * SECOND)))
        .mapToLong(
            second ->
                bySecond.get(second).extraRequests() - bySecond.get(second - 1).extraRequests());
  }

  private boolean isDrained() {
    int quiet =
        latest.delivered() > latest.pairsDue() ? QUIET_SECONDS_AFTER_REPEATS : QUIET_SECONDS;
    GeneratorCounts before = bySecond.get(Math.max(0, bySecond.size() - 1 - quiet));
    return latest.answered() == latest.due()
        && latest.delivered() >= latest.pairsDue()
        && latest.delivered() == before.delivered();
  }

  private void nextSecond() throws IOException, InterruptedException {
    sleepUntil(bySecond.size() * SECOND);
    GeneratorCounts before = latest;
    GeneratorCounts now = generatorPool.counts();
    latest = now;
    progress.accept(
        "%4d s  %,10d answered/s  %,10d delivered/s  %,10d unanswered  %,11d undelivered"
            .formatted(
                bySecond.size(),
                now.answered() - before.answered(),
                now.delivered() - before.delivered(),
                now.due() - now.answered(),
                Math.max(0, now.pairsDue() - now.delivered())));
    bySecond.add(now);
  }

  private void sleepUntil(long nanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(zeroNanoTime + nanos - System.nanoTime()));
  }
}
