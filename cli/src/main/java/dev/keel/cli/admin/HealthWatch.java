package dev.keel.cli.admin;

import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.ProgressPrinter;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.KeelException;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** Waits until a cluster has no problem, with a line on standard error for each change. */
record HealthWatch(ClusterAdmin admin) {
  /** Each poll asks every vnode's leader. */
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  static List<String> problems(ClusterStatus status) {
    return ClusterJson.of(status).problems().stream().map(ClusterProblem::problem).toList();
  }

  /** Gives the first status with no problem, or else the first after the deadline. */
  ClusterStatus await(Deadline deadline) {
    var progress = new ProgressPrinter();
    while (true) {
      String obstacles;
      try {
        ClusterStatus status = admin.clusterStatus().join();
        obstacles = String.join(" ", problems(status));
        if (obstacles.isEmpty() || deadline.hasPassed()) {
          return status;
        }
      } catch (CompletionException e) {
        // The only broker that --server names may be the one that is starting.
        if (deadline.hasPassed()
            || !(e.getCause() instanceof KeelException failed
                && Failure.of(failed).isTransient())) {
          throw e;
        }
        obstacles = Failure.of(failed).message();
      }
      progress.show("Waiting. " + obstacles);
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }
}
