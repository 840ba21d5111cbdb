package dev.keel.gateway.api;

import dev.keel.client.group.Delivery;
import dev.keel.client.group.Fetch;
import dev.keel.client.group.GroupCalls;
import dev.keel.gateway.http.Request;
import dev.keel.gateway.http.Work;
import dev.keel.gateway.json.RecordJson;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls of a group's member. Each passes on the caller's token exactly as it came. */
record MemberCalls(GroupCalls calls) {
  record Standing(String member, long term, long generation, boolean revoking) {
    static Standing of(Assignment assignment) {
      Token token = assignment.token();
      return new Standing(
          assignment.member().toString(),
          token.term().value(),
          token.generation().value(),
          assignment.isRevoking());
    }
  }

  record Fetched(List<RecordJson> records, String cursor, boolean revoking) {
    static Fetched of(Delivery delivery) {
      return new Fetched(
          delivery.records().stream().map(RecordJson::of).toList(),
          delivery.cursor().toString(),
          delivery.revoking());
    }
  }

  Work join(Request request) {
    Fields body = Fields.ofBody(request, "topics", "from");
    return Work.changing(
        calls
            .join(request.name("group"), body.texts("topics"), Reading.startIn(body))
            .thenApply(Standing::of));
  }

  Work heartbeat(Request request) {
    return Work.changing(calls.heartbeat(seatIn(request)).thenApply(Standing::of));
  }

  Work fetch(Request request) {
    Fields body =
        Fields.ofBody(request, "term", "generation", "cursor", "max", "waitMs", "skipExpired");
    Appetite appetite = Appetite.in(body);
    CompletableFuture<Delivery> delivery =
        calls.fetch(
            new Fetch(
                seatIn(request),
                tokenIn(body),
                cursorIn(body),
                appetite.max(),
                appetite.patience(),
                appetite.skipExpired()));
    return Work.waiting(
        delivery.thenApply(Fetched::of), appetite.patience(), () -> delivery.cancel(false));
  }

  Work commit(Request request) {
    Fields body = Fields.ofBody(request, "term", "generation", "cursor", "release");
    Cursor cursor = cursorIn(body);
    boolean release = body.flag("release");
    if (cursor == null && !release) {
      throw body.missing("cursor");
    }
    return Work.changing(
        calls.commit(seatIn(request), tokenIn(body), cursor, release).thenApply(done -> Map.of()));
  }

  Work leave(Request request) {
    return Work.changing(calls.leave(seatIn(request)).thenApply(done -> Map.of()));
  }

  private static Seat seatIn(Request request) {
    return new Seat(new GroupName(request.name("group")), MemberId.parse(request.name("member")));
  }

  private static Token tokenIn(Fields body) {
    return new Token(
        new Term(body.number("term").orElseThrow(() -> body.missing("term"))),
        new Generation(body.number("generation").orElseThrow(() -> body.missing("generation"))));
  }

  private static @Nullable Cursor cursorIn(Fields body) {
    return body.text("cursor").map(Cursor::parse).orElse(null);
  }
}
