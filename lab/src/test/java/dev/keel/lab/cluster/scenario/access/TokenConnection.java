package dev.keel.lab.cluster.scenario.access;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection that presents an access token, and sends exactly the messages that it is given.
 */
final class TokenConnection implements Connection.Handler {
  private final SimCluster cluster;
  private final Loop loop;
  private final List<Frame> received = new ArrayList<>();
  private @Nullable Connection connection;
  private boolean closed;

  TokenConnection(SimCluster cluster, SimBroker broker, Plane plane, @Nullable String secret) {
    this(
        cluster,
        broker,
        plane,
        new Frame.Hello(
            null, null, VersionRange.PROTOCOL, secret == null ? null : AccessSecret.parse(secret)));
  }

  TokenConnection(SimCluster cluster, SimBroker broker, Plane plane, Frame first) {
    SimClient client = cluster.newClient();
    this.cluster = cluster;
    this.loop = client.loop();
    loop.execute(() -> connection = client.network().connect(loop, broker.address(), plane, this));
    send(first);
    cluster.runUntil(() -> closed || !received.isEmpty());
  }

  /** Null for success. */
  @Nullable ErrorCode call(Request<?> request) {
    return exchange(new Frame.Call(1, request)) instanceof Frame.Refusal refusal
        ? refusal.failure().code()
        : null;
  }

  <R> R ask(Request<R> request) {
    return request
        .replyCodec()
        .decode(((Frame.Answer) exchange(new Frame.Call(1, request))).reply());
  }

  /** Null if the stream opens. */
  @Nullable ErrorCode subscribe(Notice.Subscribe request) {
    return exchange(request) instanceof Notice.End(long stream, Failure failure) && failure != null
        ? failure.code()
        : null;
  }

  /** All that comes within a second. */
  List<Frame> tell(Frame frame) {
    received.clear();
    send(frame);
    cluster.runFor(Duration.ofSeconds(1));
    return List.copyOf(received);
  }

  @Override
  public void onFrame(Bytes frame) {
    Frame decoded = Frame.CODEC.decode(frame);
    // These go ahead of an answer, and are none.
    if (!(decoded instanceof Frame.Flushed || decoded instanceof Frame.Forked)) {
      received.add(decoded);
    }
  }

  @Override
  public void onClosed() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }

  private Frame exchange(Frame frame) {
    received.clear();
    send(frame);
    cluster.runUntil(() -> !received.isEmpty());
    return received.getFirst();
  }

  void send(Frame frame) {
    loop.execute(() -> requireNonNull(connection).send(Frame.CODEC.encode(frame)));
  }
}
