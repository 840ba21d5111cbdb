package dev.keel.runtime.real;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection, which queues frames from the start and sends them once it has a socket. That
 * socket is read and written on the connection's own loop, or on an I/O thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
final class RealConnection implements Connection {
  /** Senders hold back long before this. It stops a peer that never reads from using all memory. */
  static final long MAX_BACKLOG_BYTES = 256 << 20;

  /** Each is of 64 KiB at most, and then the loop's other connections have their share. */
  private static final int READS_PER_TURN = 4;

  /** An I/O thread reads no further ahead of a handler that may yet close the connection. */
  private static final int MAX_HALF_OPEN_BYTES = 16 << 10;

  /** About what a frame takes while it waits for the handler, beyond its bytes. */
  private static final int FRAME_OVERHEAD_BYTES = 96;

  private final RealLoop loop;
  private final RealLoop socketLoop;
  private final boolean lacksBrokerCertificate;
  private final FrameReader reader = new FrameReader();
  private final SocketWriter socketWriter;
  private @Nullable Handler handler;
  private @Nullable Channel channel;

  /** The frames of this turn, which are handed to the kernel together. */
  private @Nullable List<Bytes> unsent;

  // These two belong to the socket's loop.
  private boolean halfOpen;
  private long halfOpenBytes;

  private long sentBytes;
  private volatile @Nullable SocketAddress remote;
  private volatile boolean closed;
  private boolean closeReported;

  RealConnection(RealLoop loop, RealLoop socketLoop, boolean lacksBrokerCertificate) {
    this.lacksBrokerCertificate = lacksBrokerCertificate;
    this.loop = loop;
    this.socketLoop = socketLoop;
    this.halfOpen = !socketLoop.equals(loop);
    this.socketWriter = new SocketWriter(socketLoop);
  }

  @Override
  public void send(Bytes frame) {
    loop.checkCurrent();
    if (closed) {
      return;
    }
    if (frame.length() > Network.MAX_FRAME_BYTES || backlogBytes() > MAX_BACKLOG_BYTES) {
      shut();
      abandon();
      return;
    }
    if (unsent == null) {
      unsent = new ArrayList<>(2);
      loop.writeLater(this::write);
    }
    unsent.add(frame);
    sentBytes += SocketWriter.sizeOf(frame);
  }

  @Override
  public String remoteAddress() {
    return remote instanceof InetSocketAddress at
        ? at.getHostString() + ":" + at.getPort()
        : Connection.super.remoteAddress();
  }

  @Override
  public long backlogBytes() {
    return closed ? 0 : sentBytes - socketWriter.writtenBytes();
  }

  @Override
  public boolean lacksBrokerCertificate() {
    return lacksBrokerCertificate;
  }

  @Override
  public boolean establish(boolean fromBroker, String token) {
    Channel socket = requireNonNull(channel);
    loop.post(socketLoop, this::readFreely);
    if (fromBroker) {
      ConnectionLimiter.release(socket);
    }
    return fromBroker || ConnectionLimiter.establish(socket, token);
  }

  @Override
  public void close() {
    loop.checkCurrent();
    closeReported = true;
    write();
    shut();
  }

  /** Makes the handler, on its own loop and before any frame. */
  void reportTo(Function<Connection, Handler> listener) {
    socketLoop.post(loop, () -> handler = listener.apply(this));
  }

  void attach(Channel socket) {
    channel = socket;
    if (closed || !socket.isActive()) {
      socket.close();
      onSocketLost();
      return;
    }
    remote = socket.remoteAddress();
    socket.pipeline().addLast(new Events());
    AdaptiveRecvByteBufAllocator reads = socket.config().getRecvByteBufAllocator();
    reads.maxMessagesPerRead(READS_PER_TURN);
    socket.config().setAutoRead(true);
    socketWriter.attach(socket);
  }

  void receive(ByteBuf bytes) {
    int heldBytes = bytes.readableBytes();
    halfOpenBytes += halfOpen ? heldBytes : 0;
    if (halfOpen && halfOpenBytes > MAX_HALF_OPEN_BYTES) {
      setAutoRead(false);
    }
    boolean anyWhole = false;
    while (!closed && !reader.isBroken() && bytes.isReadable()) {
      Bytes frame = reader.next(bytes);
      if (frame != null) {
        anyWhole = true;
        heldBytes += FRAME_OVERHEAD_BYTES;
        socketLoop.noteWork();
        socketLoop.post(loop, () -> deliver(frame));
      } else if (reader.isBroken()) {
        onSocketLost();
      } else {
        int soFarBytes = reader.filledBytes();
        socketLoop.post(loop, () -> deliverPart(soFarBytes));
      }
    }
    if (anyWhole) {
      // If a frame is malformed, its handler closes the connection.
      ReadThrottle.onValidMessage(requireNonNull(channel));
    }
    socketLoop.notePostedInput(loop, heldBytes);
  }

  /** Gives the connection up, and tells its handler so in a task of its own. Any thread may. */
  void abandon() {
    loop.execute(
        () -> {
          shut();
          if (!closeReported) {
            closeReported = true;
            requireNonNull(handler).onClosed();
          }
        });
  }

  private void readFreely() {
    if (halfOpen && halfOpenBytes > MAX_HALF_OPEN_BYTES) {
      setAutoRead(true);
    }
    halfOpen = false;
  }

  private void setAutoRead(boolean reading) {
    if (channel != null && channel.isActive()) {
      channel.config().setAutoRead(reading);
    }
  }

  private void deliver(Bytes frame) {
    if (!closed) {
      requireNonNull(handler).onFrame(frame);
    }
  }

  private void deliverPart(int soFarBytes) {
    if (!closed) {
      requireNonNull(handler).onPartOfFrame(soFarBytes);
    }
  }

  /**
   * The socket's loop reports that the socket is closed or broken. The frames that came before
   * still count.
   */
  private void onSocketLost() {
    socketLoop.post(loop, this::abandon);
  }

  private void write() {
    List<Bytes> frames = unsent;
    unsent = null;
    if (frames != null) {
      loop.post(socketLoop, () -> socketWriter.write(frames));
    }
  }

  private void shut() {
    closed = true;
    unsent = null;
    loop.post(socketLoop, socketWriter::close);
  }

  private final class Events extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      receive(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      onSocketLost();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // A TLS record that fails its check is the peer's fault or the network's, and no bug.
      if (cause instanceof IOException || cause instanceof DecoderException) {
        context.close();
      } else {
        loop.fail(cause);
      }
    }
  }
}
