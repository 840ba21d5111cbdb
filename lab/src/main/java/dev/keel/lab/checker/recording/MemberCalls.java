package dev.keel.lab.checker.recording;

import dev.keel.client.Delivery;
import dev.keel.client.Start;
import dev.keel.client.internal.group.FetchRequest;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.MemberRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The group protocol, however it is carried. An assignment without shares says nothing of keys. */
public interface MemberCalls {
  /** A group that is new begins at the earliest records. */
  CompletableFuture<Assignment> join(String group, List<String> topics);

  CompletableFuture<Assignment> heartbeat(MemberRef memberRef);

  CompletableFuture<Delivery> fetch(FetchRequest fetch);

  CompletableFuture<Done> commit(
      MemberRef memberRef, FencingToken token, Cursor cursor, boolean release);

  CompletableFuture<Done> leave(MemberRef memberRef);

  /** Through the Java client. */
  record Native(GroupCalls calls) implements MemberCalls {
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
      return calls.fetch(fetch);
    }

    @Override
    public CompletableFuture<Done> commit(
        MemberRef memberRef, FencingToken token, Cursor cursor, boolean release) {
      return calls.commit(memberRef, token, cursor, release);
    }

    @Override
    public CompletableFuture<Done> leave(MemberRef memberRef) {
      return calls.leave(memberRef);
    }
  }
}
