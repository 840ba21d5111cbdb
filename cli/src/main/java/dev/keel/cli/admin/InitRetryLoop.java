package dev.keel.cli.admin;

import dev.keel.cli.terminal.Deadline;
import dev.keel.cli.terminal.ProgressPrinter;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Failure;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Initializes a cluster, retrying while brokers are still starting or discovering each other. */
public record InitRetryLoop(int brokers, int vnodes, int maxRecordBytes) {
  public static final int DEFAULT_VNODES = 64;
  public static final int MIN_BROKERS = 3;

  /**
   * Makes one attempt.
   *
   * @return the failure, or nothing if this attempt has initialized the cluster
   */
  public Optional<Failure> attempt(ClusterAdmin admin) {
    return failureOf(admin.initCluster(brokers, vnodes, maxRecordBytes));
  }

  /** Tries until the cluster is initialized, the failure is permanent, or the deadline passes. */
  void complete(ClusterAdmin admin, Deadline deadline) {
    var progress = new ProgressPrinter();
    Outcome soFar = Outcome.REFUSED;
    for (var result = attempt(admin); result.isPresent(); result = attempt(admin)) {
      Failure failure = result.get();
      if (soFar == Outcome.UNKNOWN && failure.code() == ErrorCode.CONFLICT) {
        return; // An earlier attempt succeeded, and its response was lost.
      }
      soFar = failure.isRefusal() ? soFar : Outcome.UNKNOWN;
      if (!failure.isTransient() || deadline.hasPassed()) {
        throw failure.withOutcome(soFar).toException();
      }
      progress.show("Waiting. " + failure.message());
      Deadline.pause();
    }
  }

  /** The cluster's status, if every vnode has a leader. */
  public static Optional<ClusterStatus> serving(ClusterAdmin admin) {
    CompletableFuture<ClusterStatus> status = admin.clusterStatus();
    return failureOf(status).isPresent()
        ? Optional.empty()
        : Optional.of(status.join()).filter(ClusterStatus::isServing);
  }

  private static Optional<Failure> failureOf(CompletableFuture<?> request) {
    try {
      request.join();
      return Optional.empty();
    } catch (CompletionException e) {
      if (e.getCause() instanceof KeelException keel) {
        return Optional.of(Failure.of(keel));
      }
      throw e;
    }
  }
}
