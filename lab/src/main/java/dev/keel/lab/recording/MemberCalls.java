package dev.keel.lab.recording;

import dev.keel.client.group.Delivery;
import dev.keel.client.group.Fetch;
import dev.keel.client.group.GroupCalls;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.result.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The group protocol, however it is carried. An assignment without shares says nothing of keys. */
public interface MemberCalls {
  /** A group that is new begins at the earliest records. */
  CompletableFuture<Assignment> join(String group, List<String> topics);

  CompletableFuture<Assignment> heartbeat(Seat seat);

  CompletableFuture<Delivery> fetch(Fetch fetch);

  CompletableFuture<Done> commit(Seat seat, Token token, Cursor cursor, boolean release);

  CompletableFuture<Done> leave(Seat seat);

  /** Through the Java client. */
  record Native(GroupCalls calls) implements MemberCalls {
    @Override
    public CompletableFuture<Assignment> join(String group, List<String> topics) {
      return calls.join(group, topics, Start.EARLIEST);
    }

    @Override
    public CompletableFuture<Assignment> heartbeat(Seat seat) {
      return calls.heartbeat(seat);
    }

    @Override
    public CompletableFuture<Delivery> fetch(Fetch fetch) {
      return calls.fetch(fetch);
    }

    @Override
    public CompletableFuture<Done> commit(Seat seat, Token token, Cursor cursor, boolean release) {
      return calls.commit(seat, token, cursor, release);
    }

    @Override
    public CompletableFuture<Done> leave(Seat seat) {
      return calls.leave(seat);
    }
  }
}
