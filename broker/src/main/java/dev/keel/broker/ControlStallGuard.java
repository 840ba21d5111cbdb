package dev.keel.broker;

import dev.keel.common.Outcome;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends clients to other brokers while the control loop is stuck. Its vnodes have new leaders by
 * then, but the data loop still echoes pings, so no client would give this broker up by itself.
 */
final class ControlStallGuard {
  private static final Duration TICK = Duration.ofMillis(250);

  /** Counted in ticks, so that a pause of the whole process is not taken for a stall. */
  private static final int STUCK_AFTER_TICKS = 3;

  private final Supplier<Duration> controlBusyFor;
  private final Set<Callback<?>> open = new LinkedHashSet<>();
  private int busyTicks;

  /** Make and use it on the data loop. */
  ControlStallGuard(Loop dataLoop, Supplier<Duration> controlBusyFor) {
    this.controlBusyFor = controlBusyFor;
    dataLoop.everyAligned(TICK, this::tick);
  }

  /** Has {@code serve} answer, unless the control loop is stuck, or gets stuck first. */
  <R> void pass(Callback<R> done, Consumer<Callback<R>> serve) {
    if (busyTicks >= STUCK_AFTER_TICKS) {
      done.fail(Failure.notLeader(null));
      return;
    }
    open.add(done);
    serve.accept(
        result -> {
          if (open.remove(done)) {
            done.complete(result);
          }
        });
  }

  private void tick() {
    busyTicks = controlBusyFor.get().compareTo(TICK) >= 0 ? busyTicks + 1 : 0;
    if (busyTicks == STUCK_AFTER_TICKS) {
      List<Callback<?>> overdue = List.copyOf(open);
      open.clear();
      overdue.forEach(done -> done.fail(Failure.notLeader(null).withOutcome(Outcome.UNKNOWN)));
    }
  }
}
