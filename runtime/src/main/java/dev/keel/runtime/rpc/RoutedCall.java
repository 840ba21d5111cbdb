package dev.keel.runtime.rpc;

import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request to a vnode's leader, retried until it is answered or times out. Each attempt chooses
 * the vnode anew, since it may have been split.
 */
final class RoutedCall<R> implements VnodeRoute.LeaderWaiter {
  private final Supplier<? extends Request<R>> request;
  private final Supplier<VnodeRoute> routes;
  private final VnodeRouter router;
  private final RetryBudget retries;
  private final Callback<R> done;
  private final Timer deadline;
  private VnodeRoute route;
  private @Nullable Failure lastFailure;
  private int failures;
  private boolean inFlight;
  private boolean maybeApplied;
  private boolean finished;

  RoutedCall(
      Loop loop,
      Supplier<? extends Request<R>> request,
      Supplier<VnodeRoute> routes,
      VnodeRouter router,
      RetryBudget retries,
      Duration timeout,
      Callback<R> done) {
    this.request = request;
    this.routes = routes;
    this.route = routes.get();
    this.router = router;
    this.retries = retries;
    this.done = done;
    this.deadline = loop.schedule(timeout, this::expire);
  }

  void attempt() {
    if (!finished) {
      route = routes.get();
      route.dispatch(this);
    }
  }

  @Override
  public void sendTo(LeaderHint leader) {
    inFlight = true;
    Request<R> sent = request.get();
    route.send(
        leader.leader(),
        sent,
        result -> {
          inFlight = false;
          if (result instanceof Result.Failed<R>(var failure) && failure.isTransient()) {
            retry(leader, sent, failure);
          } else {
            finish(result);
          }
        });
  }

  @Override
  public void refuse(Failure failure) {
    finish(Result.failed(failure));
  }

  private void retry(LeaderHint used, Request<R> sent, Failure failure) {
    maybeApplied |= !failure.isRefusal();
    if (failure.redirectsFrom(used.vnode())) {
      router.reportOtherRing(used.leader(), sent);
      if (sent instanceof VnodeRequest.ById) {
        finish(Result.failed(failure)); // Only its caller can divide it among the new vnodes.
        return;
      }
    }
    if (failure.code() == ErrorCode.NOT_LEADER) {
      // A redirect to another vnode says nothing of this vnode's leader. A look-up of that leader
      // would wait for a later term, and hold up all the vnode's calls.
      if (!failure.redirectsFrom(used.vnode())) {
        route.invalidate(used);
      }
      if (failure.redirect() != null) {
        router.learn(failure.redirect());
      }
    } else {
      lastFailure = failure;
    }
    if (failure.code() == ErrorCode.MINORITY) {
      route.invalidate(used); // The other side may have a leader by now.
    }
    // Only a route that has since changed, or must be looked up anyway, is tried without a pause.
    failures =
        used.equals(route.leader()) || failure.redirectsFrom(used.vnode())
            ? Math.max(2, failures + 1)
            : 1;
    retries.after(failures, this::attempt);
  }

  private void expire() {
    maybeApplied |= inFlight;
    route.abandon(this);
    finish(
        Result.failed(
            lastFailure != null
                ? lastFailure.withOutcome(Outcome.REFUSED)
                : Failure.refused(
                    ErrorCode.UNAVAILABLE,
                    "No leader answered in time: check that a majority of the brokers is up.")));
  }

  /** A call is refused only if every one of its attempts was. */
  private void finish(Result<R> result) {
    if (finished) {
      return;
    }
    finished = true;
    deadline.cancel();
    if (maybeApplied && result instanceof Result.Failed<R>(var failure)) {
      done.fail(failure.withOutcome(Outcome.UNKNOWN));
    } else {
      done.complete(result);
    }
  }
}
