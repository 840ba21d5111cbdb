package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ReplicaTaskQueues.Kind;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.runtime.Deferred;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends replicas their pending tasks, a few at a time, and records each task that finishes. It goes
 * round each queue, so tasks that keep failing hold up none that are behind them.
 */
public final class ReplicaTaskRunner {
  private static final int MAX_IN_FLIGHT_PER_QUEUE = 8;

  private static final int MIN_PAUSE_ROUNDS = 3;
  private static final int MAX_PAUSE_ROUNDS = 10;

  private record QueueId(DiskId replica, Kind kind) {}

  private static final class Progress {
    /** The tasks whose turn has not yet come, in this pass over the queue. */
    final Deque<SegmentId> restOfPass = new ArrayDeque<>();

    final Set<SegmentId> running = new HashSet<>();

    /** These are not retried before the next round. */
    final Set<SegmentId> failedThisRound = new HashSet<>();

    boolean isDue(SegmentId task) {
      return !running.contains(task) && !failedThisRound.contains(task);
    }
  }

  private final TopicContext context;
  private final Runnable onProgress;
  private final Deferred assigning;
  private final Map<QueueId, Progress> progress = new HashMap<>();

  private @Nullable DiskId failedWriter;
  private int pauseRounds;
  private boolean resigned;

  /** {@code onProgress} runs each time that a task is recorded as finished. */
  public ReplicaTaskRunner(TopicContext context, Runnable onProgress) {
    this.context = context;
    this.onProgress = onProgress;
    this.assigning = new Deferred(context.loop(), this::assign);
  }

  public void wake() {
    assigning.request();
  }

  /**
   * Pauses tasks so that a failover serves its clients first, for a random time so that the vnodes
   * do not resume together. The pause ends if the broker returns.
   */
  void pauseForFailoverOf(DiskId broker) {
    if (!broker.equals(failedWriter)) {
      failedWriter = broker;
      pauseRounds = context.loop().random().nextInt(MIN_PAUSE_ROUNDS, MAX_PAUSE_ROUNDS + 1);
    }
  }

  public void newRound() {
    failedWriter =
        failedWriter != null && context.replicas().isDown(failedWriter) ? failedWriter : null;
    pauseRounds = failedWriter == null ? 0 : Math.max(0, pauseRounds - 1);
    progress.values().forEach(queue -> queue.failedThisRound.clear());
    progress
        .entrySet()
        .removeIf(queue -> queue.getValue().running.isEmpty() && tasksOf(queue.getKey()).isEmpty());
    wake();
  }

  public void resign() {
    resigned = true;
  }

  private void assign() {
    if (pauseRounds > 0) {
      return;
    }
    for (DiskId replica : context.topics().replicaTasks().replicasWithTasks()) {
      if (!resigned && context.isUsable(replica)) {
        for (Kind kind : Kind.values()) {
          if (kind != Kind.COMPLETE || context.countsSealedCopiesOf(replica)) {
            assign(new QueueId(replica, kind));
          }
        }
      }
    }
  }

  private void assign(QueueId id) {
    Map<SegmentId, DataRequest.ReplicaTask> tasks = tasksOf(id);
    if (tasks.isEmpty()) {
      return;
    }
    Progress queue = progress.computeIfAbsent(id, unused -> new Progress());
    continuePass(id, queue);
    if (queue.running.size() < MAX_IN_FLIGHT_PER_QUEUE) {
      tasks.keySet().stream().filter(queue::isDue).forEach(queue.restOfPass::add);
      continuePass(id, queue);
    }
  }

  private void continuePass(QueueId id, Progress queue) {
    while (queue.running.size() < MAX_IN_FLIGHT_PER_QUEUE && !queue.restOfPass.isEmpty()) {
      DataRequest.ReplicaTask task = tasksOf(id).get(queue.restOfPass.remove());
      if (task != null) {
        run(id.replica(), task, queue);
      }
    }
  }

  private Map<SegmentId, DataRequest.ReplicaTask> tasksOf(QueueId id) {
    return context.topics().replicaTasks().tasksOf(id.replica(), id.kind());
  }

  private void run(DiskId replica, DataRequest.ReplicaTask task, Progress queue) {
    queue.running.add(task.id());
    Callback<Done> finished =
        result -> {
          queue.running.remove(task.id());
          if (result instanceof Result.Failed) {
            queue.failedThisRound.add(task.id());
          } else {
            onProgress.run();
          }
          wake();
        };
    context
        .replicas()
        .call(
            replica,
            task,
            finished.delegateFailure(
                flushed ->
                    context
                        .leadership()
                        .propose(
                            new TopicCommand.FinishReplicaTask(replica, task, flushed), finished)));
  }
}
