package dev.keel.runtime.rpc;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Network;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of a conversation. Whatever it cannot make sense of closes only this one. */
public final class Caller implements Connection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
  private static final int MAX_OPEN_CALLS = 100_000;
  private static final long MAX_BACKLOG_BYTES = 128 << 20;
  private static final Failure ANSWER_TOO_LARGE =
      Failure.unknown(ErrorCode.TOO_LARGE, "The answer is too large to send.");

  private final Connection connection;
  private final DiskId self;
  private final Service service;
  private final Consumer<Caller> onGone;
  private Frame.@Nullable Hello hello;
  private int openCalls;
  private boolean heard = true;
  private boolean closed;

  Caller(Connection connection, DiskId self, Service service, Consumer<Caller> onGone) {
    this.connection = connection;
    this.self = self;
    this.service = service;
    this.onGone = onGone;
  }

  /** The disk of the broker that is calling, or null if it is a client. */
  public @Nullable DiskId broker() {
    return hello == null ? null : hello.from();
  }

  public void tell(Notice notice) {
    connection.send(Frame.CODEC.encode(notice));
  }

  public long backlogBytes() {
    return connection.backlogBytes();
  }

  @Override
  public void onFrame(Bytes bytes) {
    heard = true;
    Frame frame;
    try {
      frame = Frame.CODEC.decode(bytes);
    } catch (MalformedException e) {
      reject("a malformed frame");
      return;
    }
    if (connection.backlogBytes() > MAX_BACKLOG_BYTES) {
      reject("more requests than it reads answers to");
      return;
    }
    switch (frame) {
      case Frame.Hello first when hello == null -> greet(first);
      case Frame.Ping ping when hello != null -> connection.send(bytes);
      case Frame.Call call when mayAsk(call.request()) -> serve(call.id(), call.request());
      case Notice notice when mayAsk(notice) -> service.hear(this, notice);
      default -> reject("a frame that it had no business to send");
    }
  }

  @Override
  public void onClosed() {
    if (!closed) {
      closed = true;
      connection.close();
      onGone.accept(this);
      service.closed(this);
    }
  }

  /** A link that is in use says something every few seconds, and one that is not closes itself. */
  void closeIfSilent() {
    if (!heard) {
      onClosed();
    }
    heard = false;
  }

  private void greet(Frame.Hello first) {
    if (first.to() == null || first.to().equals(self)) {
      hello = first;
      connection.send(Frame.CODEC.encode(new Frame.Welcome()));
    } else {
      onClosed(); // It wants a disk that was once at this address.
    }
  }

  private boolean mayAsk(Object message) {
    return hello != null && (hello.from() != null || !(message instanceof BetweenBrokers));
  }

  private <R> void serve(long id, Request<R> request) {
    Callback<R> done =
        result -> {
          openCalls--;
          Frame answer =
              switch (result) {
                case Result.Ok<R>(var reply) ->
                    new Frame.Answer(id, request.replyCodec().encode(reply));
                case Result.Failed<R>(var failure) -> new Frame.Refusal(id, failure);
              };
          Bytes frame = Frame.CODEC.encode(answer);
          connection.send(
              frame.length() <= Network.MAX_FRAME_BYTES
                  ? frame
                  : Frame.CODEC.encode(new Frame.Refusal(id, ANSWER_TOO_LARGE)));
        };
    if (++openCalls > MAX_OPEN_CALLS) {
      done.refuse(ErrorCode.OVERLOADED, "This connection has too many requests in progress.");
    } else {
      service.handle(this, request, done);
    }
  }

  private void reject(String what) {
    LOG.info("Closed a connection that sent {}.", what);
    onClosed();
  }
}
