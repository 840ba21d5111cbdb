package dev.keel.lab.bench;

import dev.keel.lab.bench.crew.Crew;
import dev.keel.lab.bench.generator.Counts;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Span;
import dev.keel.lab.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Looks in on a run once a second, shows its progress, and keeps the counts for the figures that
 * need them.
 */
final class Watch {
  private static final long SECOND = Span.nanos(1);

  /** Deliveries must have stood still this long for the drain to end early. */
  private static final int QUIET_SECONDS = 2;

  /**
   * Those made twice can make up the count while others are only stalled, so it then takes longer.
   */
  private static final int QUIET_SECONDS_AFTER_REPEATS = 12;

  private final Crew crew;
  private final Cast cast;
  private final long zeroNanoTime;
  private final Consumer<String> progress;
  private final List<Counts> bySecond = new ArrayList<>();
  private volatile Counts latest;

  Watch(Crew crew, Cast cast, long zeroNanoTime, Consumer<String> progress) throws IOException {
    this.crew = crew;
    this.cast = cast;
    this.zeroNanoTime = zeroNanoTime;
    this.progress = progress;
    this.latest = crew.counts();
  }

  /** Watches until a time in the run, and gives the counts as of then. */
  Counts until(long nanos) throws IOException, InterruptedException {
    while (bySecond.size() * SECOND < nanos) {
      nextSecond();
    }
    sleepUntil(nanos);
    return crew.counts();
  }

  /** Watches until all has been delivered, or the drain's time is up. */
  void drain() throws IOException, InterruptedException {
    Workload workload = cast.workload();
    long start = workload.lastPhase().toNanos();
    long limit = start + Workload.DRAIN.toNanos();
    // Every churn and fault window is let run out, so that what it holds is seen.
    Stream<Span> windows =
        Stream.concat(
            cast.churn().stream().map(Cast.Replacement::window),
            workload.faults().stream().map(Fault::window));
    until(
        Math.min(
            limit,
            Math.max(
                start + QUIET_SECONDS * SECOND, windows.mapToLong(Span::toNanos).max().orElse(0))));
    while (!isDrained() && bySecond.size() * SECOND <= limit) {
      nextSecond();
    }
  }

  long[] recordsSent() {
    return latest.recordsSent().stream().mapToLong(count -> count).toArray();
  }

  /** The extra requests of each second that lies in a span. */
  LongStream extraRequestsIn(Span span) {
    return IntStream.range(1, bySecond.size())
        .filter(second -> span.overlaps(new Span((second - 1) * SECOND, second * SECOND)))
        .mapToLong(
            second ->
                bySecond.get(second).extraRequests() - bySecond.get(second - 1).extraRequests());
  }

  private boolean isDrained() {
    int quiet =
        latest.delivered() > latest.pairsDue() ? QUIET_SECONDS_AFTER_REPEATS : QUIET_SECONDS;
    Counts before = bySecond.get(Math.max(0, bySecond.size() - 1 - quiet));
    return latest.answered() == latest.due()
        && latest.delivered() >= latest.pairsDue()
        && latest.delivered() == before.delivered();
  }

  private void nextSecond() throws IOException, InterruptedException {
    sleepUntil(bySecond.size() * SECOND);
    Counts before = latest;
    Counts now = crew.counts();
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
