package dev.keel.raft.fuzz;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The program behind {@code bin/fuzz-raft}. */
public final class RaftFuzzer {
  private RaftFuzzer() {}

  /** Takes {@code SECONDS THREADS FIRST_SEED}, or {@code SEED} to trace that one. */
  public static void main(String[] args) throws InterruptedException {
    Summary summary = new Summary();
    if (args.length == 1) {
      summary.add(new Trial(Long.parseLong(args[0]), true).run());
    } else {
      Instant end = Instant.now().plusSeconds(Long.parseLong(args[0]));
      AtomicLong seeds = new AtomicLong(Long.parseLong(args[2]));
      System.out.println("From seed " + seeds);
      Runnable work =
          () -> {
            while (Instant.now().isBefore(end)) {
              summary.add(new Trial(seeds.getAndIncrement(), false).run());
            }
          };
      for (Thread thread :
          Stream.generate(() -> Thread.ofPlatform().start(work))
              .limit(Long.parseLong(args[1]))
              .toList()) {
        thread.join();
      }
    }
    System.out.print(summary);
    System.exit(summary.breaches().isEmpty() ? 0 : 1);
  }
}
