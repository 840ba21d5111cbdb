package dev.keel.microraft.fuzz;

import dev.keel.microraft.Breach;
import io.microraft.executor.RaftNodeExecutor;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The thread of one member, from a start until the next crash. Its tasks run in order, but late.
 */
final class Life implements RaftNodeExecutor {
  private final Agenda agenda;
  private final Random random;
  private final Referee referee;
  private long busyUntilMillis;
  private boolean over;

  Life(Agenda agenda, Random random, Referee referee) {
    this.agenda = agenda;
    this.random = random;
    this.referee = referee;
  }

  void end() {
    over = true;
  }

  void stall(long millis) {
    busyUntilMillis = Math.max(busyUntilMillis, agenda.millis() + millis);
  }

  @Override
  public void execute(Runnable task) {
    stall(0);
    agenda.after(busyUntilMillis - agenda.millis(), () -> run(task));
  }

  /** MicroRaft submits its flushes, so a delay here is what leaves writes for a crash to lose. */
  @Override
  public void submit(Runnable task) {
    stall(random.nextInt(100));
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    agenda.after(unit.toMillis(delay), () -> execute(task));
  }

  private void run(Runnable task) {
    if (over) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | AssertionError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      referee.found(
          Breach.NODE_FAILED, cause + " at " + Stream.of(cause.getStackTrace()).limit(3).toList());
    }
  }
}
