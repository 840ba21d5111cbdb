package dev.keel.gateway.grpc;

import static java.util.Objects.requireNonNull;

import dev.keel.gateway.http.MemoryBudget;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a call whose messages take too long to arrive or to be read, or arrive while too many
 * others do. gRPC buffers a message until it is whole, so flow control alone would not bound these.
 */
final class TransferLimits extends ServerStreamTracer {
  private static final Context.Key<TransferLimits> CURRENT = Context.key("keel-transfer-limits");
  private static final long TRANSFER_SECONDS = 30;

  private final ScheduledExecutorService thread;
  private final MemoryBudget.Share arriving;
  private Context.@Nullable CancellableContext context;
  private @Nullable Future<?> arrivalTimer;
  private long arrivedBytes;
  private long maxArrivingBytes = Long.MAX_VALUE;

  private TransferLimits(ScheduledExecutorService thread, MemoryBudget.Share arriving) {
    this.thread = thread;
    this.arriving = arriving;
  }

  static ServerStreamTracer.Factory factory(ScheduledExecutorService thread, MemoryBudget budget) {
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new TransferLimits(thread, budget.share());
      }
    };
  }

  static TransferLimits ofCurrentCall() {
    return requireNonNull(CURRENT.get());
  }

  /** From now on the call may take nothing from the budget that all calls share. */
  void keepSmall() {
    maxArrivingBytes = MemoryBudget.FREE_BYTES;
  }

  /** Cancels the call, unless the timer is cancelled in time. */
  Future<?> startTimer() {
    return thread.schedule(this::cancel, TRANSFER_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public Context filterContext(Context parent) {
    context = parent.withValue(CURRENT, this).withCancellation();
    return context;
  }

  @Override
  public void inboundWireSize(long bytes) {
    arrivedBytes += bytes;
    if (arrivedBytes > maxArrivingBytes || !arriving.resize(arrivedBytes)) {
      thread.execute(this::cancel);
    } else if (arrivalTimer == null) {
      arrivalTimer = startTimer();
    }
  }

  /** gRPC reports a message's last bytes just after the message, hence the task. */
  @Override
  public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
    thread.execute(() -> release(wireBytes));
  }

  @Override
  public void streamClosed(Status status) {
    thread.execute(() -> release(arrivedBytes));
  }

  private void release(long bytes) {
    arrivedBytes = Math.max(0, arrivedBytes - bytes);
    arriving.resize(arrivedBytes);
    if (arrivalTimer != null) {
      arrivalTimer.cancel(false);
    }
    arrivalTimer = arrivedBytes == 0 ? null : startTimer();
  }

  /** Only a timeout makes gRPC reset the stream, which frees its buffers. */
  void cancel() {
    requireNonNull(context).cancel(new TimeoutException());
  }
}
