package dev.keel.lab.cluster.chaos.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.lab.checker.recording.MemberCalls;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The group protocol over HTTP. */
public record HttpMemberCalls(RoundRobinHttpClient roundRobinHttpClient) implements MemberCalls {
  @Override
  public CompletableFuture<Assignment> join(String group, List<String> topics) {
    return roundRobinHttpClient
        .call(
            "POST",
            "/v1/groups/" + group + "/members",
            Map.of("topics", topics, "from", "earliest"))
        .thenApply(HttpMemberCalls::assignment);
  }

  @Override
  public CompletableFuture<Assignment> heartbeat(MemberRef memberRef) {
    return roundRobinHttpClient
        .call("POST", pathOf(memberRef) + "/heartbeat", Map.of())
        .thenApply(HttpMemberCalls::assignment);
  }

  @Override
  public CompletableFuture<Delivery> fetch(FetchRequest fetch) {
    Map<String, Object> body = fieldsOf(fetch.token(), fetch.cursor());
    body.put("max", fetch.max());
    body.put("waitMs", fetch.maxWait().toMillis());
    body.put("skipExpired", fetch.skipExpired());
    return roundRobinHttpClient
        .call("POST", pathOf(fetch.memberRef()) + "/fetch", body)
        .thenApply(HttpMemberCalls::delivery);
  }

  @Override
  public CompletableFuture<Done> commit(
      MemberRef memberRef, FencingToken token, Cursor cursor, boolean release) {
    Map<String, Object> body = fieldsOf(token, cursor);
    body.put("release", release);
    return roundRobinHttpClient
        .call("POST", pathOf(memberRef) + "/commit", body)
        .thenApply(empty -> Done.DONE);
  }

  @Override
  public CompletableFuture<Done> leave(MemberRef memberRef) {
    return roundRobinHttpClient
        .call("DELETE", pathOf(memberRef), Map.of())
        .thenApply(empty -> Done.DONE);
  }

  private static String pathOf(MemberRef memberRef) {
    return "/v1/groups/" + memberRef.group().value() + "/members/" + memberRef.member();
  }

  private static Map<String, Object> fieldsOf(FencingToken token, @Nullable Cursor cursor) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("term", token.term().value());
    fields.put("generation", token.generation().value());
    if (cursor != null) {
      fields.put("cursor", cursor.toString());
    }
    return fields;
  }

  private static Assignment assignment(JsonNode answer) {
    return new Assignment(
        MemberId.parse(answer.required("member").asText()),
        new FencingToken(
            new Term(answer.required("term").asLong()),
            new Generation(answer.required("generation").asLong())),
        List.of());
  }

  private static Delivery delivery(JsonNode answer) {
    List<ReadRecord> records = new ArrayList<>();
    answer.required("records").forEach(record -> records.add(record(record)));
    return new Delivery(
        records,
        DecodedCursor.parse(answer.required("cursor").asText()),
        answer.required("revoking").asBoolean(),
        false);
  }

  private static ReadRecord record(JsonNode record) {
    Map<String, String> headers = new LinkedHashMap<>();
    record
        .path("headers")
        .properties()
        .forEach(header -> headers.put(header.getKey(), header.getValue().asText()));
    return new ReadRecord(
        record.required("topic").asText(),
        RecordId.parse(record.required("id").asText()),
        record.required("timestamp").asLong(),
        bytes("key", record),
        bytes("value", record),
        headers);
  }

  private static Bytes bytes(String name, JsonNode record) {
    return record.hasNonNull(name)
        ? Bytes.utf8(record.get(name).asText())
        : Bytes.wrap(Base64.getDecoder().decode(record.required(name + "Base64").asText()));
  }
}
