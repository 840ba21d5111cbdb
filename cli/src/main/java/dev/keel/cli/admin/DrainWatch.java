package dev.keel.cli.admin;

import dev.keel.cli.terminal.CommandException;
import dev.keel.cli.terminal.ProgressPrinter;
import dev.keel.cli.terminal.ResultPrinter;
import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.common.KeelException;
import dev.keel.gateway.json.DrainJson;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** Follows a drain to its end, with a line on standard error for each change. */
record DrainWatch(BrokerDrains drains, ResultPrinter output) {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  /** Fails if the drain ends in any other state than the {@code goal}. */
  void follow(DrainProgress first, State goal) {
    var progress = new ProgressPrinter();
    DrainProgress now = first;
    while (now.state() == State.DRAINING || now.state() == State.REMOVING) {
      progress.show(describe(now));
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
      now = poll(now);
    }
    if (now.state() != goal && now.state() != State.ABSENT) {
      throw new CommandException(
          "The drain was cancelled, or the broker came back with a new disk. " + describe(now));
    }
    show(now);
  }

  void show(DrainProgress progress) {
    output.print(DrainJson.of(progress), describe(progress));
  }

  /** A drain may take hours, and outlasts any election of the root. */
  private DrainProgress poll(DrainProgress last) {
    try {
      return drains.describe(last.broker()).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof KeelException failed && Failure.of(failed).isTransient()) {
        System.err.println("No progress is known just now. " + failed.getMessage());
        return last;
      }
      throw e;
    }
  }

  private static String describe(DrainProgress progress) {
    return "Broker "
        + progress.broker()
        + switch (progress.state()) {
          case SERVING -> " is serving.";
          case DRAINING, REMOVING ->
              " is draining: %s and %s to go."
                  .formatted(
                      ResultPrinter.count(progress.vnodes(), "vnode"),
                      ResultPrinter.count(progress.segments(), "segment"));
          case DRAINED -> " is drained. Take it off the roster with keel cluster remove.";
          case ABSENT -> " is off the roster. Stop it: if it is started again, it joins anew.";
        };
  }
}
