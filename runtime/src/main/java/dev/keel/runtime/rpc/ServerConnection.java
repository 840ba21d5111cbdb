package dev.keel.runtime.rpc;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.codec.UnknownTagException;
import dev.keel.protocol.codec.WireInput;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.BetweenBrokers;
import dev.keel.protocol.wire.CallHeader;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's end of an RPC connection. A malformed or forbidden frame closes only this
 * connection.
 */
public final class ServerConnection implements Connection.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final long MAX_OPEN_BYTES = 128 << 20;

  /** About what a call in progress holds, beyond its frame. */
  private static final int CALL_OVERHEAD_BYTES = 512;

  private static final int MAX_HELLO_BYTES = 4 << 10;

  /** All that a caller may send until it is accepted: enough to be told why it is not. */
  private static final int MAX_UNACCEPTED_BYTES = 8 << 10;

  private static final Duration HEARING_GAP = Duration.ofMillis(100);
  private static final long MAX_BACKLOG_BYTES = 128 << 20;

  private static final Failure ANSWER_TOO_LARGE =
      Failure.unknown(ErrorCode.TOO_LARGE, "The answer is too large to send.");

  private static final Failure TOO_MANY_ELEMENTS =
      Failure.refused(
          ErrorCode.TOO_LARGE, "The request has too many elements: send less at a time.");
  private static final Failure UNKNOWN_REQUEST =
      Failure.refused(
          ErrorCode.UNSUPPORTED, "The broker does not know that request: upgrade the brokers.");

  private static final Failure OTHER_BOOTSTRAP_TOKEN =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The two brokers have different bootstrap tokens, or only one has any: give every broker the same --bootstrap-token-file, and restart those that had another.");

  /**
   * Version 1 logs a refusal of its greeting, but takes a welcome of another version for silence.
   */
  private static final Failure FIRST_PROTOCOL =
      Failure.refused(
          ErrorCode.UNSUPPORTED,
          "That broker speaks protocol version %s, and this program speaks 1: upgrade this program."
              .formatted(VersionRange.PROTOCOL));

  private final Loop loop;
  private final Connection connection;
  private final DiskId self;

  private final RpcHandler handler;
  private final ServerConnections connections;

  private WatermarkExchange watermarks;
  private Frame.@Nullable Hello hello;

  /** Where all frames go, if this broker only passes them on for a {@link GatewayConnection}. */
  private @Nullable Connection tunnel;

  private @Nullable FlushWatermark sentWatermark;
  private @Nullable FlushWatermark untoldBoot;
  private @Nullable ClusterLineage sentLineage;
  private boolean accepted;
  private long unacceptedBytes;
  private long openBytes;
  private int partBytes;

  /** When part of a frame first came with nothing sent since. */
  private OptionalLong quietSinceNanos = OptionalLong.empty();

  private boolean receivedSinceSweep = true;
  private boolean closed;

  ServerConnection(
      Loop loop,
      Connection connection,
      DiskId self,
      WatermarkExchange watermarks,
      RpcHandler handler,
      ServerConnections connections) {
    this.loop = loop;
    this.connection = connection;
    this.self = self;
    this.watermarks = watermarks;
    this.handler = handler;
    this.connections = connections;
  }

  /** The disk of the broker that is calling, or null if it is a client. */
  public @Nullable DiskId broker() {
    return hello == null ? null : hello.from();
  }

  /** What a client gave as its access token. Nothing has checked it. */
  public @Nullable AccessSecret secret() {
    return hello == null ? null : hello.secret();
  }

  public String remoteAddress() {
    return connection.remoteAddress();
  }

  public void tell(Notice notice) {
    send(Frame.CODEC.encode(notice));
  }

  public long backlogBytes() {
    return connection.backlogBytes();
  }

  @Override
  public void onFrame(Bytes bytes) {
    receivedSinceSweep = true;
    partBytes = 0;
    if (!admits(bytes.length())) {
      return;
    }
    if (tunnel != null) {
      quietSinceNanos = OptionalLong.empty(); // From here on only the far end may show life.
      tunnel.send(bytes);
      connections.buffered(bytes.length());
      return;
    }
    unacceptedBytes += accepted ? 0 : Integer.BYTES + bytes.length();
    var input = broker() == null ? WireInput.fromClient(bytes) : new WireInput(bytes);
    Frame frame;
    try {
      frame = Frame.CODEC.decode(input);
    } catch (UnknownTagException e) {
      refuseUnread(bytes, UNKNOWN_REQUEST);
      return;
    } catch (MalformedException e) {
      if (input.hasTooManyElements() && CallHeader.of(bytes).isPresent()) {
        refuseUnread(bytes, TOO_MANY_ELEMENTS);
      } else {
        reject("a malformed frame");
      }
      return;
    }
    if (connection.backlogBytes() > MAX_BACKLOG_BYTES) {
      reject("more requests than it reads answers to");
      return;
    }
    switch (frame) {
      case Frame.Hello first when hello == null -> onHello(first);
      case Frame.Tunnel(Frame.Hello first) when hello == null -> onTunnel(first);
      case Frame.Ping ping when hello != null -> send(bytes);

      case Frame.Call call when isAllowed(call.request()) ->
          serve(
              call.id(), call.request(), bytes.length() + input.heapBytes() + CALL_OVERHEAD_BYTES);
      case Frame.Flushed flushed when isAllowed(flushed) ->
          watermarks.onPeerWatermark(flushed.watermark());
      case Notice notice when isAllowed(notice) -> handler.onNotice(this, notice);
      default -> reject("a frame that it had no business to send");
    }
  }

  @Override
  public void onPartOfFrame(int soFarBytes) {
    if (!admits(soFarBytes)) {
      return;
    }
    receivedSinceSweep = true;
    connections.buffered(soFarBytes - partBytes);
    partBytes = soFarBytes;
    showSignOfLife();
  }

  private void showSignOfLife() {
    if (quietSinceNanos.isEmpty()) {
      quietSinceNanos = OptionalLong.of(loop.nanoTime());
    } else if (hello != null
        && loop.nanoTime() - quietSinceNanos.getAsLong() > HEARING_GAP.toNanos()) {
      send(Frame.CODEC.encode(new Frame.Hearing()));
    }
  }

  @Override
  public void onClosed() {
    if (!closed) {
      closed = true;
      connection.close();
      if (tunnel != null) {
        tunnel.close();
      }
      connections.remove(this);
      handler.onClosed(this);
    }
  }

  /** The memory that waits on the other end: for it to read, or to send the rest of a frame. */
  long bufferedBytes() {
    return connection.backlogBytes() + partBytes + (tunnel == null ? 0 : tunnel.backlogBytes());
  }

  /**
   * A peer sends a frame every few seconds while it uses a connection, and closes one that it does
   * not use.
   */
  void closeIfIdle() {
    if (!receivedSinceSweep) {
      onClosed();
    }
    receivedSinceSweep = false;
  }

  /**
   * A later build may send what this one does not know. A call is refused, and a notice is dropped.
   */
  private void refuseUnread(Bytes bytes, Failure why) {
    if (hello == null || connection.backlogBytes() > MAX_BACKLOG_BYTES) {
      reject("an unknown frame");
    } else {
      CallHeader.of(bytes)
          .ifPresent(call -> send(Frame.CODEC.encode(new Frame.Refusal(call.id(), why))));
    }
  }

  /** Whether the caller may send a frame of this length. If not, the connection is closed. */
  private boolean admits(int frameBytes) {
    if (hello == null && frameBytes > MAX_HELLO_BYTES) {
      reject("a long frame in place of a hello");
    } else if (hello != null
        && !tryAccept()
        && unacceptedBytes + frameBytes > MAX_UNACCEPTED_BYTES) {
      reject("too much without a valid access token");
    }
    return !closed;
  }

  /**
   * Until the handler accepts the caller, the connection is half-open, and so is soon closed. A
   * token that is new may be accepted only at a later frame.
   */
  private boolean tryAccept() {
    if (!accepted && handler.accepts(this)) {
      accepted = true;
      if (!connection.establish(broker() != null, tokenId())) {
        onClosed();
      }
    }
    return accepted;
  }

  private String tokenId() {
    AccessSecret secret = secret();
    return secret == null ? "" : Long.toString(secret.id());
  }

  private void onHello(Frame.Hello first) {
    if (first.from() != null && connection.lacksBrokerCertificate()) {
      reject("a broker's greeting without a broker's certificate");
    } else if (first.versions().highest() == 1) {
      send(Frame.CODEC.encode(new Frame.Refusal(0, FIRST_PROTOCOL)));
    } else if (!first.versions().overlaps(VersionRange.PROTOCOL)) {
      // The caller closes the connection, once it has read why. Any call of its own closes it too.
      send(Frame.CODEC.encode(new Frame.Welcome()));
    } else if (first.to() != null && !first.to().equals(self)) {
      // It wants a disk that was once at this address.
      onClosed();
    } else if (first.from() != null && !handler.acceptsPeer(first.secret())) {
      send(Frame.CODEC.encode(new Frame.Refusal(0, OTHER_BOOTSTRAP_TOKEN)));
    } else {
      welcome(first);
    }
  }

  /** The far end sees this broker's certificate, so it must be greeted only as a client. */
  private void onTunnel(Frame.Hello first) {
    if (first.from() != null || first.to() == null || connection.lacksBrokerCertificate()) {
      reject("a request for a tunnel that was not a gateway's");
      return;
    }
    hello = first;
    tunnel = tryAccept() && !closed ? handler.openTunnel(this, first.to(), new FarEnd()) : null;
    if (tunnel == null) {
      onClosed();
    } else {
      tunnel.send(Frame.CODEC.encode(first));
    }
  }

  /**
   * A disk that lacks a boot that a client saw was either restored alone, or is part of a restored
   * cluster. Only its rollback check tells which, and it has no watermark until that passes.
   */
  private void welcome(Frame.Hello first) {
    DiskHistory history = first.from() == null ? watermarks.history() : null;
    FlushWatermark seen = first.seen();
    boolean restored =
        history != null
            && seen != null
            && seen.disk().equals(self)
            && history.isBehind(seen)
            && !watermarks.wasLostAlone(seen.boot());
    if (restored && watermarks.own() == null) {
      onClosed();
      return;
    }
    hello = first;
    tryAccept();
    untoldBoot = history == null ? null : new FlushWatermark(self, history.boot(), 0);
    FlushWatermark boot = takeBootIfPassed();
    sentLineage = handler.lineage();
    if (sentLineage != null
        && first.cluster() != null
        && !sentLineage.id().equals(first.cluster())) {
      // Both sides of a fork have the same disk ids, and one's watermarks would condemn the
      // other's.
      watermarks = WatermarkExchange.NONE;
    }
    send(
        Frame.CODEC.encode(
            new Frame.Welcome(
                VersionRange.PROTOCOL, boot, restored, first.padding(), sentLineage)));
  }

  private boolean isAllowed(Object message) {
    return hello != null && (hello.from() != null || !(message instanceof BetweenBrokers));
  }

  private <R> void serve(long id, Request<R> request, long weight) {
    // Brokers are not exempt: every coordinator passes its clients' cursors to a topic's leader.
    boolean forVnode = request instanceof VnodeRequest && !(request instanceof BetweenBrokers);
    Callback<R> done =
        result -> {
          openBytes -= weight;
          connections.opened(-weight, forVnode);
          if (closed) {
            return;
          }
          Frame answer =
              switch (result) {
                case Result.Ok<R>(var reply) ->
                    new Frame.Answer(id, request.replyCodec().encode(reply));
                case Result.Failed<R>(var failure) -> new Frame.Refusal(id, failure);
              };
          Bytes frame = Frame.CODEC.encode(answer);
          send(
              frame.length() <= Network.MAX_FRAME_BYTES
                  ? frame
                  : Frame.CODEC.encode(new Frame.Refusal(id, ANSWER_TOO_LARGE)));
        };
    boolean full =
        openBytes >= MAX_OPEN_BYTES
            || (broker() == null && !connections.canAdmit(openBytes + weight))
            || (forVnode && !connections.canAdmitForVnode(openBytes + weight));
    openBytes += weight;
    connections.opened(weight, forVnode);
    if (full) {
      done.refuse(ErrorCode.OVERLOADED, "The broker has too many requests in progress: slow down.");
    } else {
      handler.handle(this, request, done);
    }
  }

  private void send(Bytes frame) {
    ClusterLineage lineage = hello == null || tunnel != null ? null : handler.lineage();
    if (lineage != null && !Objects.equals(lineage, sentLineage)) {
      connection.send(Frame.CODEC.encode(new Frame.Forked(lineage)));
    }
    sentLineage = lineage;
    if (broker() != null) {
      sentWatermark = watermarks.sendIfChanged(connection, sentWatermark);
    }
    FlushWatermark boot = takeBootIfPassed();
    if (boot != null) {
      connection.send(Frame.CODEC.encode(new Frame.Flushed(boot)));
    }
    quietSinceNanos = OptionalLong.empty();

    connection.send(frame);
    connections.buffered(frame.length());
  }

  /**
   * No peer hears of a boot that has not passed its rollback check. If a client had, it would take
   * a restore of this one disk for that of the cluster.
   */
  private @Nullable FlushWatermark takeBootIfPassed() {
    FlushWatermark boot = untoldBoot;
    if (boot == null || watermarks.own() == null) {
      return null;
    }
    untoldBoot = null;
    return boot;
  }

  private void reject(String what) {
    LOG.info("Closed a connection that sent {}.", what);
    onClosed();
  }

  /** Passes back what comes through the tunnel. */
  private final class FarEnd implements Connection.Handler {
    @Override
    public void onFrame(Bytes frame) {
      send(frame);
    }

    @Override
    public void onPartOfFrame(int soFarBytes) {
      showSignOfLife();
    }

    @Override
    public void onClosed() {
      ServerConnection.this.onClosed();
    }
  }
}
