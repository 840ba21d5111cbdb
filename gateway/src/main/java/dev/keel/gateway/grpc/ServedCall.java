package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.protocol.result.Failure;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What every call has: its permit, the memory of its unread responses, and one ending. */
abstract class ServedCall<R extends Message> extends ServerCall.Listener<byte[]> {
  final CallResources resources;
  private final ServerCall<byte[], R> call;
  private final TransferLimits transferLimits = TransferLimits.ofCurrentCall();
  private final MemoryBudget.Share unread;
  private @Nullable Future<?> unreadTimer;
  private boolean sentHeaders;
  private boolean open = true;
  private boolean requesting;
  private boolean halfClosed;

  ServedCall(ServerCall<byte[], R> call, CallResources resources) {
    this.call = call;
    this.resources = resources;
    this.unread = resources.inFlight().share();
  }

  /** Takes the call's next step, if there is one. It is called whenever anything has changed. */
  abstract void proceed();

  abstract void receive(byte[] request);

  /** The call is over, however it ended. */
  abstract void ended();

  @Override
  public final void onMessage(byte[] request) {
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
    resources.permits().release();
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
