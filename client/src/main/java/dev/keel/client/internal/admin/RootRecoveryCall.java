package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.RootRecoveryPlan;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Request;
import java.time.Duration;
import java.util.List;

/** Has a broker recover the root, and then waits for the root's first leader. */
final class RootRecoveryCall {
  private static final int MAX_ATTEMPTS = 4;

  /** A start may wait a minute for its continuity proof, which a lost broker can have. */
  private static final int MAX_ATTEMPTS_DURING_A_START = 35;

  private static final Failure STARTING =
      Failure.refused(
          ErrorCode.UNAVAILABLE, "A broker is still starting, or is stuck: its log says why.");

  /** Long enough for gossip to settle on a broker that has just started or stopped. */
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final ClientSession session;
  private final Request.RecoverRoot request;
  private final Callback<RootRecoveryPlan> done;
  private int attempts;
  private int maxAttempts = MAX_ATTEMPTS;
  private boolean mayHaveBegun;

  RootRecoveryCall(ClientSession session, boolean acceptLoss, Callback<RootRecoveryPlan> done) {
    this.session = session;
    this.request = new Request.RecoverRoot(acceptLoss);
    this.done = done;
  }

  void attempt() {
    attempts++;
    session.freshView(Callback.of(this::ask, this::retry));
  }

  private void ask(ClusterView view) {
    List<DiskId> up = view.map().roster().stream().map(Broker::disk).filter(view::isUp).toList();
    if (up.isEmpty()) {
      retry(Failure.refused(ErrorCode.UNAVAILABLE, "No broker of the roster is running."));
      return;
    }
    DiskId broker = up.get(attempts % up.size());
    session
        .connections()
        .call(broker, request, Callback.of(plan -> awaitLeader(broker, plan), this::onRefusal));
  }

  private void awaitLeader(DiskId broker, RootRecoveryPlan plan) {
    if (!request.acceptLoss()) {
      done.ok(plan);
      return;
    }
    Callback<ClusterMap> led =
        Callback.of(
            map -> done.ok(plan),
            failure ->
                done.fail(
                    Failure.unknown(
                        ErrorCode.UNAVAILABLE,
                        "The recovered root has no leader yet. If that lasts, run the recovery again.")));
    session.freshViewFrom(
        broker,
        led.delegateFailure(
            view ->
                session
                    .router()
                    .call(
                        VnodeId.ROOT,
                        new ClusterRequest.ReadMap(),
                        ClientSession.REQUEST_TIMEOUT,
                        led)));
  }

  /** A broker that has no view yet answers this request with {@code NOT_LEADER}. */
  private void onRefusal(Failure failure) {
    if (failure.code() == ErrorCode.NOT_LEADER && failure.isRefusal()) {
      maxAttempts = MAX_ATTEMPTS_DURING_A_START;
      retry(STARTING);
    } else {
      retry(failure);
    }
  }

  private void retry(Failure failure) {
    mayHaveBegun |= request.acceptLoss() && !failure.isRefusal();
    if (failure.isTransient() && attempts < maxAttempts) {
      session.loop().schedule(PAUSE, this::attempt);
    } else {
      done.fail(failure.withOutcome(mayHaveBegun ? Outcome.UNKNOWN : Outcome.REFUSED));
    }
  }
}
