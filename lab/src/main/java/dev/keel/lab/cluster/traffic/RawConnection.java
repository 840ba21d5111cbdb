package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A connection to one address that sends protocol frames directly, with no timeout or redirect. */
public final class RawConnection implements Connection.Handler {
  private static final int MOST_WAITING = 100;
  private static final Failure HUNG_UP =
      Failure.unknown(ErrorCode.UNAVAILABLE, "The broker hung up.");
  private static final Failure CROWDED = Failure.refused(ErrorCode.OVERLOADED, "The line is full.");
  private static final Failure DRY = Failure.refused(ErrorCode.MOVED, "The stream gave nothing.");

  private final Loop loop;
  private final Network network;
  private final Address address;
  private final Frame.Hello hello;
  private final Map<Long, Callback<Bytes>> waiting = new LinkedHashMap<>();
  private final Map<Long, Consumer<Notice.Deliver>> following = new HashMap<>();
  private @Nullable Connection connection;
  private long lastId;

  /** With a {@code self} it poses as a broker. */
  public RawConnection(Loop loop, Network network, Address address, @Nullable DiskId self) {
    this(new Frame.Hello(self, null), loop, network, address);
  }

  public RawConnection(Frame.Hello hello, Loop loop, Network network, Address address) {
    this.loop = loop;
    this.network = network;
    this.address = address;
    this.hello = hello;
  }

  public <R> CompletableFuture<R> call(Request<R> request) {
    return ask(id -> new Frame.Call(id, request)).thenApply(request.replyCodec()::decode);
  }

  /** Opens a stream of some of a segment's keys, and closes it as soon as anything is released. */
  public CompletableFuture<Bytes> peek(
      Segment segment, KeyRange keys, long until, Notice.Subscribe.MemberToken memberToken) {
    StepFunction from = StepFunction.over(keys, segment.start());
    return ask(id -> new Notice.Subscribe(id, segment.id(), from, until, memberToken, 1));
  }

  /** Follows an active segment, until the stream ends or has been open for {@code limit}. */
  CompletableFuture<Bytes> follow(
      Segment segment,
      long from,
      Notice.Subscribe.MemberToken memberToken,
      Duration limit,
      Consumer<Notice.Deliver> listener) {
    StepFunction positions = StepFunction.over(segment.keys(), from);
    return ask(
        id -> {
          following.put(id, listener);
          loop.schedule(limit, () -> close(id));
          return new Notice.Subscribe(
              id, segment.id(), positions, SegmentLocation.OPEN, memberToken, Integer.MAX_VALUE);
        });
  }

  @Override
  public void onFrame(Bytes bytes) {
    switch (Frame.CODEC.decode(bytes)) {
      case Frame.Answer answer -> settle(answer.id(), Result.ok(answer.reply()));
      case Frame.Refusal refusal -> settle(refusal.id(), Result.failed(refusal.failure()));
      case Notice.Deliver delivery ->
          following
              .getOrDefault(delivery.stream(), first -> close(first.stream()))
              .accept(delivery);
      case Notice.End end ->
          settle(end.stream(), Result.failed(Objects.requireNonNullElse(end.failure(), DRY)));
      default -> {}
    }
  }

  @Override
  public void onClosed() {
    requireNonNull(connection).close();
    connection = null;
    List.copyOf(waiting.keySet()).forEach(id -> settle(id, Result.failed(HUNG_UP)));
  }

  private CompletableFuture<Bytes> ask(LongFunction<Frame> frame) {
    if (waiting.size() == MOST_WAITING) {
      return CompletableFuture.failedFuture(CROWDED.toException());
    }
    CompletableFuture<Bytes> answer = new CompletableFuture<>();
    waiting.put(++lastId, result -> ClientSession.complete(answer, result));
    send(frame.apply(lastId));
    return answer;
  }

  private void close(long stream) {
    if (waiting.containsKey(stream)) {
      send(new Notice.Cancel(stream));
      settle(stream, Result.ok(Bytes.EMPTY));
    }
  }

  private void send(Frame frame) {
    if (connection == null) {
      connection = network.connect(loop, address, Plane.DATA, this);
      connection.send(Frame.CODEC.encode(hello));
    }
    connection.send(Frame.CODEC.encode(frame));
  }

  private void settle(long id, Result<Bytes> result) {
    following.remove(id);
    Callback<Bytes> done = waiting.remove(id);
    if (done != null) {
      done.complete(result);
    }
  }
}
