package dev.keel.lab.bench;

import dev.keel.lab.bench.generator.Payloads;
import dev.keel.lab.bench.result.RunResult;
import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks for each of a cast's splits at its time, without waiting for those before it. One that is
 * made only after the longest drain has not completed.
 */
final class ForcedSplits {
  private final Cast cast;
  private final Operator operator;
  private final AtomicLong completed = new AtomicLong();
  private final List<Thread> askers = new ArrayList<>();

  ForcedSplits(Cast cast, Operator operator, long zeroNanoTime) {
    this.cast = cast;
    this.operator = operator;
    Payloads payloads = new Payloads(cast);
    for (Cast.Split split : operator.canSplit() ? cast.splits() : List.<Cast.Split>of()) {
      askers.add(
          Thread.ofVirtual()
              .start(() -> ask(split, payloads.key(split.topic(), split.key()), zeroNanoTime)));
    }
  }

  RunResult.Splits finish() throws InterruptedException {
    for (Thread asker : askers) {
      asker.join();
    }
    long made = operator.splitsMade(cast.topics().stream().map(Cast.Topic::name).toList());
    return new RunResult.Splits(
        cast.splits().size(),
        completed.get(),
        Math.max(0, made - completed.get()),
        !operator.canSplit());
  }

  private void ask(Cast.Split split, byte[] key, long zeroNanoTime) {
    try {
      Thread.sleep(Duration.ofNanos(zeroNanoTime + split.atNanos() - System.nanoTime()));
      boolean made = operator.split(cast.topics().get(split.topic()).name(), key);
      long drainEndNanos = cast.workload().lastPhase().toNanos() + Workload.DRAIN.toNanos();
      completed.addAndGet(made && System.nanoTime() - zeroNanoTime <= drainEndNanos ? 1 : 0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
