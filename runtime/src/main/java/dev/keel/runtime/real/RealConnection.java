package dev.keel.runtime.real;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Bytes;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A connection, which takes frames from the start and sends them once it has a socket. */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails ends up closed.
final class RealConnection implements Connection {
  /** Senders hold back long before this. It stops a peer that never reads from using all memory. */
  static final long MAX_BACKLOG_BYTES = 256 << 20;

  /** Each is of 64 KiB at most, and then the loop's other connections have their share. */
  private static final int READS_PER_TURN = 4;

  private final RealLoop loop;
  private final FrameReader reader = new FrameReader();
  private final FrameWriter writer = new FrameWriter();
  private @Nullable Handler handler;
  private @Nullable Channel channel;
  private boolean closed;
  private boolean silenced;

  RealConnection(RealLoop loop) {
    this.loop = loop;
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
    } else if (writer.add(frame)) {
      loop.writeLater(this::write);
    }
  }

  @Override
  public long backlogBytes() {
    return writer.backlogBytes();
  }

  @Override
  public void close() {
    loop.checkCurrent();
    silenced = true;
    write();
    shut();
  }

  void reportTo(Handler listener) {
    handler = listener;
  }

  void attach(Channel socket) {
    channel = socket;
    if (closed || !socket.isActive()) {
      socket.close();
      abandon();
      return;
    }
    socket.pipeline().addLast(new Events());
    AdaptiveRecvByteBufAllocator reads = socket.config().getRecvByteBufAllocator();
    reads.maxMessagesPerRead(READS_PER_TURN);
    socket.config().setAutoRead(true);
    loop.writeLater(this::write);
  }

  void receive(ByteBuf bytes) {
    while (!closed && bytes.isReadable()) {
      Bytes frame = reader.next(bytes);
      if (frame != null) {
        loop.noteFrame();
        loop.run(() -> requireNonNull(handler).onFrame(frame));
      } else if (reader.isBroken()) {
        shut();
        abandon();
      } else {
        loop.run(() -> requireNonNull(handler).onPartOfFrame(reader.filledBytes()));
      }
    }
  }

  /** Gives the connection up, and tells its handler so in a task of its own. Any thread may. */
  void abandon() {
    loop.execute(
        () -> {
          shut();
          if (!silenced) {
            silenced = true;
            requireNonNull(handler).onClosed();
          }
        });
  }

  private void write() {
    if (channel != null && !closed) {
      writer.writeTo(channel);
    }
  }

  private void shut() {
    closed = true;
    writer.discard();
    if (channel != null) {
      channel.close();
    }
  }

  private final class Events extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      receive(bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abandon();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof IOException) {
        shut();
      } else {
        loop.fail(cause);
      }
    }
  }
}
