package dev.keel.gateway.grpc;

import dev.keel.client.Delivery;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.FetchSession;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.gateway.api.FetchLimits;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import java.util.Map;
import java.util.Objects;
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
  private @Nullable Long throttledNanos;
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
    throttledNanos = null;
    FetchLimits limits = limitsOf(request);
    CompletableFuture<Delivery> fetched =
        session.fetch(
            new FetchRequest(
                KeelService.memberOf(request.getMember()),
                KeelService.tokenOf(request.getToken()),
                cursorOf(request),
                limits.max(),
                limits.maxWait(),
                limits.skipExpired()));
    return fetched.thenApply(
        delivery -> {
          lastCursor = delivery.cursor();
          return keel.v1.Delivery.newBuilder()
              .addAllRecords(
                  RecordMessages.messagesOf(delivery.records(), request.getHeaderListOnly()))
              .setCursor(delivery.cursor().toString())
              .setRevoking(delivery.revoking())
              .build();
        });
  }

  /**
   * It is a heartbeat for as long as it asked to wait, like any fetch. Then the member must ask
   * again, to show that it is not frozen.
   */
  @Override
  public @Nullable CompletableFuture<keel.v1.Delivery> whileThrottled(ConsumeRequest request) {
    MemberRef member = KeelService.memberOf(request.getMember());
    long now = System.nanoTime();
    throttledNanos = throttledNanos == null ? now : throttledNanos;
    if (now - throttledNanos < limitsOf(request).maxWait().toNanos()) {
      heartbeat = heartbeat.isDone() ? calls.heartbeat(member) : heartbeat;
      return null;
    }
    throttledNanos = null;
    FencingToken token = KeelService.tokenOf(request.getToken());
    Cursor cursor =
        Objects.requireNonNullElse(
            cursorOf(request),
            new DecodedCursor(Map.of(), DecodedCursor.Issuer.of(member, token.generation())));
    return calls
        .heartbeat(member)
        .thenApply(
            assignment -> {
              Failure stale = token.refusalIfStale(assignment.token());
              if (stale != null) {
                throw stale.toException();
              }
              return keel.v1.Delivery.newBuilder().setCursor(cursor.toString()).build();
            });
  }

  private @Nullable Cursor cursorOf(ConsumeRequest request) {
    Cursor given = KeelService.cursorOf(request.getCursor());
    return given == null ? lastCursor : given;
  }

  private static FetchLimits limitsOf(ConsumeRequest request) {
    return RecordMessages.limitsOf(
        request.getMaxRecords(), request.getWaitMs(), request.getSkipExpired());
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
