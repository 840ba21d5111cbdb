package dev.keel.lab.benchmark.system;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One member of a group. It is used by one thread at a time, which has handled all that it polled.
 */
public interface SystemMember {
  /** Is told what a history needs to know, by whichever thread is using the member. */
  interface Listener {
    /** The records of the poll that is now returning were given under this generation. */
    void generation(long generation);

    /**
     * A commit begins that covers all that has been polled since the last restart: because it was
     * asked for, or because the system wants keys handed over. Any thread may report its end.
     */
    Consumer<CallResult> commitBegins();

    /** The member has lost its place, so no later commit covers what it polled before now. */
    void restarted();
  }

  /** Gives the sink up to {@code max} records, or none once {@code wait} has passed. */
  void poll(int max, Duration wait, SystemClients.Sink sink);

  /**
   * Polls again and again, each time waiting as long as {@code nextWait} says, until that gives
   * nothing. Neither it nor the sink blocks, so a library that can run them on a thread of its own
   * may do so.
   */
  default void follow(int max, Supplier<Optional<Duration>> nextWait, SystemClients.Sink sink) {
    for (var wait = nextWait.get(); wait.isPresent(); wait = nextWait.get()) {
      poll(max, wait.get(), sink);
    }
  }

  /** Begins a commit. With {@code await}, it returns only once that has ended. */
  void commit(boolean await);

  /** Whether the group has settled on what this member holds, which may be nothing. */
  boolean isAssigned();

  /** Says nothing more to any broker, heartbeats included, until {@link #wake}. */
  void fallSilent();

  /** Speaks again, with the token and the place that it had, as a process does that was stopped. */
  void wake();

  /**
   * Tells the group that it is going, and frees what it holds. A silent member only does the
   * latter.
   */
  void leave();
}
