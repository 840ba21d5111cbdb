package dev.keel.lab.simulation.faults;

import java.time.Duration;

/**
 * A spell with no faults. Keel catches an old disk only if a peer that it can reach saw the newer
 * one, so that is the only time at which a whole disk may be rolled back.
 */
final class Truce {
  /** Long enough for every broker to start, and for its peers to hear and save its mark. */
  private static final Duration BEFORE = Duration.ofMillis(2_500);

  private static final Duration AFTER = Duration.ofMillis(1_500);

  private final Arena arena;
  private boolean called;
  private boolean holds;

  Truce(Arena arena) {
    this.arena = arena;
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
    arena.world().after(delay, () -> begin(deed));
  }

  private void begin(Runnable deed) {
    holds = true;
    arena.chronicle().note("truce");
    arena.episodes().endAll();
    arena.when(
        arena.episodes()::havePassed, () -> arena.world().after(BEFORE, () -> carryOut(deed)));
  }

  private void carryOut(Runnable deed) {
    deed.run();
    arena.world().after(AFTER, this::end);
  }

  private void end() {
    called = false;
    holds = false;
  }
}
