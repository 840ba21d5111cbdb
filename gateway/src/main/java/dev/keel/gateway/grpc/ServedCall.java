package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What every call has: its caller, its permit, the memory of its unread responses, and one ending.
 */
abstract class ServedCall<R extends Message> extends ServerCall.Listener<RawRequest> {
  private static final long THROTTLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final CallResources resources;
  final Principal caller;
  private final ServerCall<RawRequest, R> call;
  private final Runnable stopWatchingToken;
  private final TransferLimits transferLimits = TransferLimits.ofCurrentCall();
  private final MemoryBudget.Share unread;
  private @Nullable Future<?> unreadTimer;
  private @Nullable Future<?> quotaTimer;
  private @Nullable Long turnNanos;
  private boolean sentHeaders;
  private boolean open = true;
  private boolean requesting;
  private boolean halfClosed;

  ServedCall(ServerCall<RawRequest, R> call, Principal caller, CallResources resources) {
    this.caller = caller;
    this.call = call;
    this.resources = resources;
    this.unread = resources.inFlight().share();
    this.stopWatchingToken = caller.whenRevoked(() -> resources.thread().execute(this::proceed));
  }

  /**
   * Takes the call's next step, if there is one. It is called whenever anything has changed, and
   * must end the call if the caller's access token has been revoked.
   */
  abstract void proceed();

  abstract void receive(RawRequest request);

  /** The call is over, however it ended. */
  abstract void ended();

  @Override
  public final void onMessage(RawRequest request) {
    requesting = false;
    if (open) {
      receive(request);
    }
  }

  @Override
  public final void onHalfClose() {
    halfClosed = true;
    proceed();
  }

  @Override
  public final void onReady() {
    if (call.isReady()) {
      releaseUnread();
      proceed();
    }
  }

  @Override
  public final void onCancel() {
    onComplete();
  }

  @Override
  public final void onComplete() {
    open = false;
    releaseUnread();
    stopWatchingToken.run();
    if (quotaTimer != null) {
      quotaTimer.cancel(false);
    }
    resources.permits().release(call);
    ended();
  }

  final boolean isOpen() {
    return open;
  }

  final boolean hasNoMoreRequests() {
    return halfClosed;
  }

  /** Whether the caller is keeping up with the responses. */
  final boolean isReady() {
    return open && call.isReady();
  }

  /** Whether the caller is over its quota. If so, the call proceeds once that has ended. */
  final boolean isThrottled(ByteQuota quota) {
    return waitFor(quota.delayNanos(System.nanoTime()));
  }

  /** The same, but only for the debt that it first met, whatever other calls add to that. */
  final boolean awaitsItsTurn(ByteQuota quota) {
    long now = System.nanoTime();
    long delayNanos = turnNanos == null ? quota.delayNanos(now) : turnNanos - now;
    turnNanos = delayNanos > 0 ? now + delayNanos : null;
    return waitFor(delayNanos);
  }

  private boolean waitFor(long delayNanos) {
    if (delayNanos > 0 && quotaTimer == null) {
      quotaTimer =
          resources
              .thread()
              .schedule(
                  () -> {
                    quotaTimer = null;
                    proceed();
                  },
                  Math.min(delayNanos, THROTTLE_TICK_NANOS),
                  TimeUnit.NANOSECONDS);
    }
    return delayNanos > 0;
  }

  /** Flow control holds the caller back until this is called, and no sooner than it reads. */
  final void requestNext() {
    if (isReady() && !requesting) {
      requesting = true;
      call.request(1);
    }
  }

  /** Charges a response to the memory budget until it has been read, unless too little is left. */
  final boolean reserve(R response) {
    return unread.resize(response.getSerializedSize());
  }

  final void send(R response) {
    if (!sentHeaders) {
      sentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(response);
    if (call.isReady()) {
      releaseUnread();
    } else if (unreadTimer == null) {
      unreadTimer = transferLimits.startTimer();
    }
  }

  final void succeed() {
    open = false;
    call.close(Status.OK, new Metadata());
  }

  final void fail(Failure failure) {
    open = false;
    GrpcErrors.close(call, failure);
  }

  private void releaseUnread() {
    unread.release();
    if (unreadTimer != null) {
      unreadTimer.cancel(false);
      unreadTimer = null;
    }
  }
}
