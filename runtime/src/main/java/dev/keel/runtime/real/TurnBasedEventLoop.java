package dev.keel.runtime.real;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.ThreadFactory;

/**
 * A Netty event loop that works in turns: the ready sockets, the tasks that were waiting after
 * them, the due timers, and then {@code endOfTurn}. Left alone, Netty would run tasks for as long
 * as they kept coming, up to a second, before it looked at a socket or ended the turn.
 */
final class TurnBasedEventLoop extends SingleThreadIoEventLoop {
  private final Runnable endOfTurn;

  TurnBasedEventLoop(ThreadFactory threads, Runnable endOfTurn) {
    super(null, threads, NettyTransport.BEST.poller());
    this.endOfTurn = endOfTurn;
  }

  @Override
  protected boolean runAllTasks(long ignoredQuantumNanos) {
    Runnable task;
    for (int left = pendingTasks(); left > 0 && (task = pollTask()) != null; left--) {
      safeExecute(task);
    }
    long now = ticker().nanoTime();
    while ((task = pollScheduledTask(now)) != null) {
      safeExecute(task);
    }
    endOfTurn.run();
    return true;
  }
}
