package dev.keel.gateway.grpc;

import dev.keel.client.Delivery;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.FetchSession;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.gateway.api.FetchLimits;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import java.util.concurrent.CompletableFuture;
import keel.v1.ConsumeRequest;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of one Consume call. Each waits for a request, and is not pushed, because a fetch
 * counts as a heartbeat: a frozen member must stop fetching, so that it loses its keys.
 */
final class ConsumeResponder implements Responder<ConsumeRequest, keel.v1.Delivery> {
  private final GroupCalls calls;
  private final FetchSession session;
  private final ByteQuota quota;
  private volatile @Nullable Cursor lastCursor;
  private CompletableFuture<?> heartbeat = CompletableFuture.completedFuture(null);

  ConsumeResponder(GroupCalls calls, Principal caller) {
    this.calls = calls;
    this.quota = caller.consumeQuota();
    this.session =
        calls.openFetchSession(
            topic -> caller.refusalOf(Permission.topic(Right.CONSUME, topic.value())));
  }

  @Override
  public CompletableFuture<keel.v1.Delivery> respond(ConsumeRequest request) {
    Cursor cursor = KeelService.cursorOf(request.getCursor());
    FetchLimits limits =
        RecordMessages.limitsOf(
            request.getMaxRecords(), request.getWaitMs(), request.getSkipExpired());
    CompletableFuture<Delivery> fetched =
        session.fetch(
            new FetchRequest(
                KeelService.memberOf(request.getMember()),
                KeelService.tokenOf(request.getToken()),
                cursor == null ? lastCursor : cursor,
                limits.max(),
                limits.maxWait(),
                limits.skipExpired()));
    return fetched.thenApply(
        delivery -> {
          lastCursor = delivery.cursor();
          return keel.v1.Delivery.newBuilder()
              .addAllRecords(RecordMessages.messagesOf(delivery.records()))
              .setCursor(delivery.cursor().toString())
              .setRevoking(delivery.revoking())
              .build();
        });
  }

  /** The fetch that follows reports whatever is wrong with the member. */
  @Override
  public void whileThrottled(ConsumeRequest request) {
    if (heartbeat.isDone()) {
      heartbeat =
          CompletableFuture.completedFuture(request.getMember())
              .thenApply(KeelService::memberOf)
              .thenCompose(calls::heartbeat);
    }
  }

  @Override
  public ByteQuota quota() {
    return quota;
  }

  @Override
  public void close() {
    session.close();
  }
}
