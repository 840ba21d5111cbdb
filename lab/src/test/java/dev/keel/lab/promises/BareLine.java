package dev.keel.lab.promises;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A connection that speaks Keel's protocol to one broker, and never gives up or goes elsewhere. */
final class BareLine implements Connection.Handler {
  private final Loop loop;
  private final CompletableFuture<Connection> connection;
  private final Map<Long, CompletableFuture<Result<Done>>> waiting = new ConcurrentHashMap<>();
  private long lastId;

  BareLine(Loop loop, Network network, String address, Plane plane) {
    this.loop = loop;
    this.connection =
        CompletableFuture.supplyAsync(
            () -> network.connect(loop, Address.parseAll(address).getFirst(), plane, this),
            loop::execute);
    send(new Frame.Hello(null, null));
  }

  CompletableFuture<Result<Done>> call(Request<?> request) {
    return ask(id -> new Frame.Call(id, request));
  }

  /** Opens a stream. It counts as ok if it gives anything, or ends without a failure. */
  CompletableFuture<Result<Done>> subscribe(
      SegmentId segment, Steps from, long until, Notice.Subscribe.Pass pass) {
    return ask(id -> new Notice.Subscribe(id, segment, from, until, pass, 1));
  }

  @Override
  public void onFrame(Bytes bytes) {
    switch (Frame.CODEC.decode(bytes)) {
      case Frame.Answer answer -> settle(answer.id(), null);
      case Frame.Refusal refusal -> settle(refusal.id(), refusal.failure());
      case Notice.Deliver deliver -> settle(deliver.stream(), null);
      case Notice.End end -> settle(end.stream(), end.failure());
      default -> {}
    }
  }

  @Override
  public void onClosed() {
    Failure closed = Failure.unknown(ErrorCode.UNAVAILABLE, "The broker hung up.");
    waiting.keySet().forEach(id -> settle(id, closed));
  }

  private CompletableFuture<Result<Done>> ask(LongFunction<Frame> frame) {
    CompletableFuture<Result<Done>> answer = new CompletableFuture<>();
    waiting.put(++lastId, answer);
    send(frame.apply(lastId));
    return answer;
  }

  private void send(Frame frame) {
    Connection open = Await.answer(connection);
    Await.answer(
        CompletableFuture.runAsync(() -> open.send(Frame.CODEC.encode(frame)), loop::execute));
  }

  private void settle(long id, @Nullable Failure failure) {
    CompletableFuture<Result<Done>> answer = waiting.remove(id);
    if (answer != null) {
      answer.complete(failure == null ? Result.ok(Done.DONE) : Result.failed(failure));
    }
  }
}
