package dev.keel.broker.topic.repair;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ReplicaTaskQueues;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.runtime.Deferred;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends replicas their pending tasks (complete or delete a copy), a few at a time, and records each
 * task that finishes.
 */
public final class ReplicaTaskRunner {
  private static final int MAX_IN_FLIGHT_PER_REPLICA = 8;

  private static final int MIN_PAUSE_ROUNDS = 3;
  private static final int MAX_PAUSE_ROUNDS = 10;

  private final TopicContext context;
  private final Runnable onProgress;
  private final Deferred assigning;
  private final Map<DiskId, Set<SegmentId>> running = new HashMap<>();

  /** Tasks that have failed in this round, and are retried in the next. */
  private final Map<DiskId, Set<SegmentId>> failedThisRound = new HashMap<>();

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
    failedThisRound.clear();
    wake();
  }

  public void resign() {
    resigned = true;
  }

  private void assign() {
    if (pauseRounds > 0) {
      return;
    }
    ReplicaTaskQueues replicaTasks = context.topics().replicaTasks();
    for (DiskId replica : replicaTasks.replicasWithTasks()) {
      if (!resigned && context.isUsable(replica)) {
        Set<SegmentId> busy = running.computeIfAbsent(replica, unused -> new HashSet<>());
        Set<SegmentId> failed = failedThisRound.getOrDefault(replica, Set.of());
        replicaTasks.tasksOf(replica).stream()
            .filter(task -> !busy.contains(task.id()) && !failed.contains(task.id()))
            .limit(MAX_IN_FLIGHT_PER_REPLICA - busy.size())
            .toList()
            .forEach(task -> run(replica, task, busy));
      }
    }
  }

  private void run(DiskId replica, DataRequest.ReplicaTask task, Set<SegmentId> busy) {
    busy.add(task.id());
    Callback<Done> finished =
        result -> {
          busy.remove(task.id());
          if (result instanceof Result.Failed) {
            failedThisRound.computeIfAbsent(replica, unused -> new HashSet<>()).add(task.id());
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
                done ->
                    context
                        .leadership()
                        .propose(new TopicCommand.FinishReplicaTask(replica, task), finished)));
  }
}
