package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.log.ReplicaEndpoint;
import dev.keel.broker.raft.message.OutboundRpcConverter;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * MicroRaft's executor and transport. Both only queue, because MicroRaft catches whatever they
 * throw. The tasks are run, and the messages sent, from outside MicroRaft.
 */
final class MicroRaftExecutor implements RaftNodeExecutor, Transport {
  private record OutgoingMessage(RaftEndpoint to, RaftMessage message) {}

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<OutgoingMessage> outbox = new ArrayDeque<>();
  private final PauseExcludingClock clock;
  private final Runnable onTimer;
  private boolean closed;

  /** Calls {@code onTimer} when a task is due that no call to MicroRaft has just added. */
  MicroRaftExecutor(PauseExcludingClock clock, Runnable onTimer) {
    this.clock = clock;
    this.onTimer = onTimer;
  }

  /** No task runs after this, and no timer is left to keep the node on the heap. */
  void close() {
    closed = true;
    clock.cancelAll(this);
  }

  /** Runs one task, or says that there is none. */
  boolean runNext() {
    if (closed) {
      tasks.clear();
    }
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
    return task != null;
  }

  void drainOutbox(BiConsumer<ReplicaIncarnation, RaftRpc> send) {
    while (!outbox.isEmpty()) {
      OutgoingMessage outgoing = outbox.remove();
      send.accept(
          ReplicaEndpoint.incarnationOf(outgoing.to()),
          OutboundRpcConverter.convert(outgoing.message()));
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void submit(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    clock.schedule(
        this,
        unit.toMillis(delay),
        () -> {
          tasks.add(task);
          onTimer.run();
        });
  }

  @Override
  public void send(RaftEndpoint to, RaftMessage message) {
    outbox.add(new OutgoingMessage(to, message));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }
}
