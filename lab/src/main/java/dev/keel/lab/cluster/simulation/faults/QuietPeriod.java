package dev.keel.lab.cluster.simulation.faults;

import java.time.Duration;

/**
 * A period with no faults. Keel catches an old disk only if a peer that it can reach saw the newer
 * one, so that is the only time at which a whole disk may be rolled back.
 */
final class QuietPeriod {
  /** Long enough for every broker to start, and for its peers to hear and save its mark. */
  private static final Duration BEFORE = Duration.ofMillis(2_500);

  private static final Duration AFTER = Duration.ofMillis(1_500);

  private final FaultContext context;
  private boolean called;
  private boolean holds;

  QuietPeriod(FaultContext context) {
    this.context = context;
  }

  boolean holds() {
    return holds;
  }

  /** Whether one holds or is to come. */
  boolean isCalled() {
    return called;
  }

  void callFor(Duration delay, Runnable deed) {
    called = true;
    context.world().after(delay, () -> begin(deed));
  }

  private void begin(Runnable deed) {
    holds = true;
    context.runLog().note("truce");
    context.activeFaults().endAll();
    context.when(
        context.activeFaults()::havePassed,
        () -> context.world().after(BEFORE, () -> carryOut(deed)));
  }

  private void carryOut(Runnable deed) {
    deed.run();
    context.world().after(AFTER, this::end);
  }

  private void end() {
    called = false;
    holds = false;
  }
}
