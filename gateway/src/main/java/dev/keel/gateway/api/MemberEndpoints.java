package dev.keel.gateway.api;

import dev.keel.client.Delivery;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.gateway.http.PendingResponse;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.gateway.json.RecordJson;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.runtime.access.Principal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints of a group's member. Each passes on the member's fencing token exactly as it came.
 */
record MemberEndpoints(GroupCalls calls) {
  record MembershipResponse(String member, long term, long generation, boolean revoking) {
    static MembershipResponse of(Assignment assignment) {
      FencingToken token = assignment.token();
      return new MembershipResponse(
          assignment.member().toString(),
          token.term().value(),
          token.generation().value(),
          assignment.isRevoking());
    }
  }

  record FetchResponse(List<RecordJson> records, String cursor, boolean revoking) {
    static FetchResponse of(Delivery delivery) {
      return new FetchResponse(
          delivery.records().stream().map(RecordJson::of).toList(),
          delivery.cursor().toString(),
          delivery.revoking());
    }
  }

  PendingResponse join(RoutedRequest request) {
    RequestFields body = RequestFields.ofBody(request, "topics", "from");
    List<String> topics = body.texts("topics");
    topics.forEach(topic -> request.caller().require(Permission.topic(Right.CONSUME, topic)));
    return PendingResponse.changing(
        calls
            .join(
                request.name("group"),
                topics,
                ReadEndpoint.startIn(body),
                request.caller().owner(),
                false)
            .thenApply(MembershipResponse::of));
  }

  PendingResponse heartbeat(RoutedRequest request) {
    return PendingResponse.changing(
        calls.heartbeat(memberRefIn(request)).thenApply(MembershipResponse::of));
  }

  PendingResponse fetch(RoutedRequest request) {
    RequestFields body =
        RequestFields.ofBody(
            request, "term", "generation", "cursor", "max", "waitMs", "skipExpired");
    FetchLimits fetchLimits = FetchLimits.in(body);
    Principal caller = request.caller();
    HttpQuotas.requireWithin(caller.consumeQuota());
    CompletableFuture<Delivery> delivery =
        calls.fetch(
            new FetchRequest(
                memberRefIn(request),
                tokenIn(body),
                cursorIn(body),
                fetchLimits.max(),
                fetchLimits.maxWait(),
                fetchLimits.skipExpired()),
            topic -> caller.refusalOf(Permission.topic(Right.CONSUME, topic.value())));
    return PendingResponse.waiting(
        delivery.thenApply(
            fetched -> {
              HttpQuotas.charge(caller.consumeQuota(), fetched.records());
              return FetchResponse.of(fetched);
            }),
        fetchLimits.maxWait(),
        () -> delivery.cancel(false));
  }

  PendingResponse commit(RoutedRequest request) {
    RequestFields body = RequestFields.ofBody(request, "term", "generation", "cursor", "release");
    Cursor cursor = cursorIn(body);
    boolean release = body.flag("release");
    if (cursor == null && !release) {
      throw body.missing("cursor");
    }
    return PendingResponse.changing(
        calls
            .commit(memberRefIn(request), tokenIn(body), cursor, release)
            .thenApply(done -> Map.of()));
  }

  PendingResponse leave(RoutedRequest request) {
    return PendingResponse.changing(calls.leave(memberRefIn(request)).thenApply(done -> Map.of()));
  }

  private static MemberRef memberRefIn(RoutedRequest request) {
    return new MemberRef(
        new GroupName(request.name("group")), MemberId.parse(request.name("member")));
  }

  private static FencingToken tokenIn(RequestFields body) {
    return new FencingToken(
        new Term(body.number("term").orElseThrow(() -> body.missing("term"))),
        new Generation(body.number("generation").orElseThrow(() -> body.missing("generation"))));
  }

  private static @Nullable Cursor cursorIn(RequestFields body) {
    return body.text("cursor").map(DecodedCursor::parse).orElse(null);
  }
}
