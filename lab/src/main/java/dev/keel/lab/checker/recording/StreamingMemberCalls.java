package dev.keel.lab.checker.recording;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.FetchSession;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.client.internal.group.TopicAuthorizer;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The group protocol as the gRPC gateway carries it: a member's fetches share a session. */
public final class StreamingMemberCalls implements MemberCalls {
  private final GroupCalls calls;
  private final Map<MemberRef, FetchSession> idle = new ConcurrentHashMap<>();

  public StreamingMemberCalls(GroupCalls calls) {
    this.calls = calls;
  }

  @Override
  public CompletableFuture<Assignment> join(String group, List<String> topics) {
    return calls.join(group, topics, Start.EARLIEST);
  }

  @Override
  public CompletableFuture<Assignment> heartbeat(MemberRef memberRef) {
    return calls.heartbeat(memberRef);
  }

  @Override
  public CompletableFuture<Delivery> fetch(FetchRequest fetch) {
    FetchSession kept = idle.remove(fetch.memberRef());
    FetchSession session = kept != null ? kept : calls.openFetchSession(TopicAuthorizer.ALLOW_ALL);
    return session
        .fetch(fetch)
        .whenComplete(
            (delivery, thrown) -> {
              if (thrown != null || idle.putIfAbsent(fetch.memberRef(), session) != null) {
                session.close();
              }
            });
  }

  @Override
  public CompletableFuture<Done> commit(
      MemberRef memberRef, FencingToken token, Cursor cursor, boolean release) {
    return calls.commit(memberRef, token, cursor, release);
  }

  @Override
  public CompletableFuture<Done> leave(MemberRef memberRef) {
    Optional.ofNullable(idle.remove(memberRef)).ifPresent(FetchSession::close);
    return calls.leave(memberRef);
  }
}
