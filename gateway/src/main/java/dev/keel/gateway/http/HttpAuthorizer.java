package dev.keel.gateway.http;

import dev.keel.common.KeelException;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.AuditLog;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.Principal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one connection's requests may go on, and logs refusals and administrative acts.
 *
 * @param origin the caller's address, for the audit log
 */
record HttpAuthorizer(Authenticator authenticator, CrossSiteCheck crossSite, String origin) {
  private static final int MAX_AUDITED_BODY_BYTES = 500;

  /**
   * Checks what it can before the body is read, so that a caller without an access token can take
   * none of the memory for bodies. No public route takes a body.
   */
  @Nullable Failure refusalOf(HttpRequest head) {
    Failure refusal = crossSite.refusalOf(head);
    if (refusal != null) {
      AuditLog.unauthenticated(origin, refusal);
    } else if (authenticator.isEnabled()
        && (HttpUtil.getContentLength(head, 0L) > 0 || HttpUtil.isTransferEncodingChunked(head))) {
      try {
        authenticate(head);
      } catch (KeelException unauthenticated) {
        return Failure.of(unauthenticated);
      }
    }
    return refusal;
  }

  /** The name of the request's token, if that is valid. */
  @Nullable String tokenOf(HttpRequest head) {
    return authenticator.nameOf(
        BearerTokens.secretIn(head.headers().get(HttpHeaderNames.AUTHORIZATION)));
  }

  /** Runs the route's handler, or throws if the caller may not call it. */
  PendingResponse call(HttpRoute route, HttpRequest head, RoutedRequest anonymous) {
    if (!route.access().needsToken()) {
      return route.handler().apply(anonymous);
    }
    Principal caller;
    try {
      caller = authenticate(head);
    } catch (KeelException refusal) {
      RawBody instead = route.access().inDoubt().get(Failure.of(refusal));
      if (instead == null) {
        throw refusal;
      }
      return PendingResponse.reading(CompletableFuture.completedFuture(instead));
    }
    RoutedRequest request = anonymous.from(caller);
    if (!authenticator.isEnabled()) {
      return route.handler().apply(request);
    }
    if (route.access().permission() != null) {
      Permission needed = route.access().permission().apply(request);
      caller.require(needed);
      if (needed.right() == Right.ADMIN) {
        caller.audit("call " + describe(route, request));
      }
    }
    return untilRevoked(caller, route.handler().apply(request));
  }

  private Principal authenticate(HttpRequest head) {
    return BearerTokens.authenticate(
        authenticator, head.headers().get(HttpHeaderNames.AUTHORIZATION), origin);
  }

  /** It leaves out the URL's query, in which a careless caller might have put a secret. */
  private static String describe(HttpRoute route, RoutedRequest request) {
    String call = route.toString();
    for (var name : request.names().entrySet()) {
      call = call.replace("{" + name.getKey() + "}", name.getValue());
    }
    int shown = Math.min(request.body().length(), MAX_AUDITED_BODY_BYTES);
    return (call + " " + request.body().slice(0, shown).toUtf8()).strip();
  }

  /** Ends a long poll as soon as the caller's access token is revoked. */
  private static PendingResponse untilRevoked(Principal caller, PendingResponse pending) {
    if (pending.maxWait().isZero()) {
      return pending;
    }
    CompletableFuture<?> answer = pending.answer().copy();
    Runnable stopWatching =
        caller.whenRevoked(() -> answer.completeExceptionally(Principal.REVOKED.toException()));
    return PendingResponse.waiting(
        answer,
        pending.maxWait(),
        () -> {
          stopWatching.run();
          pending.cleanUp().run();
        });
  }
}
