package dev.keel.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes lines on a thread of its own, since standard error blocks when its reader stops. A caller
 * still waits a moment for its line, so that an act is logged before it is answered, and an error
 * before the process ends. Logback's own queue neither waits nor tells what it drops.
 */
final class StallProofLog implements Consumer<ILoggingEvent> {
  static final int MAX_WAITING = 10_000;

  private static final Duration PATIENCE = Duration.ofMillis(100);
  private static final Duration PATIENCE_FOR_ERRORS = Duration.ofSeconds(1);

  private record Line(ILoggingEvent event, long sinceNanos) {}

  private final Logger own;
  private final Consumer<ILoggingEvent> out;

  /** The first is being written. */
  private final Deque<Line> waiting = new ArrayDeque<>();

  private long dropped;

  StallProofLog(Logger own, Consumer<ILoggingEvent> out) {
    this.own = own;
    this.out = out;
    Thread.ofPlatform().name("keel-log").daemon().start(this::writeForEver);
  }

  @Override
  public synchronized void accept(ILoggingEvent event) {
    if (waiting.size() >= MAX_WAITING) {
      dropped++;
      return;
    }
    event.prepareForDeferredProcessing();
    waiting.add(new Line(event, System.nanoTime()));
    notifyAll();
    // It counts from the oldest line, so nobody waits for a log that has stalled.
    Duration patience = event.getLevel().equals(Level.ERROR) ? PATIENCE_FOR_ERRORS : PATIENCE;
    long deadline = waiting.getFirst().sinceNanos() + patience.toNanos();
    try {
      while (!waiting.isEmpty() && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeForEver() {
    try {
      while (true) {
        out.accept(awaitLine());
        written();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized ILoggingEvent awaitLine() throws InterruptedException {
    while (waiting.isEmpty()) {
      wait();
    }
    return waiting.getFirst().event();
  }

  private synchronized void written() {
    waiting.removeFirst();
    if (dropped > 0) {
      String text = dropped + " lines were dropped, since standard error was not being read.";
      var note = new LoggingEvent(null, own, Level.WARN, text, null, null);
      waiting.add(new Line(note, System.nanoTime()));
      dropped = 0;
    }
    notifyAll();
  }
}
