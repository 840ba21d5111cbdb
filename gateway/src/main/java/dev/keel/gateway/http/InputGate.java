package dev.keel.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes a connection's bytes on in small pieces, and holds the rest back while the connection does
 * not want to read. One read can bring thousands of requests, which take thirty times as much
 * memory once they are decoded.
 */
final class InputGate extends ChannelDuplexHandler {
  private static final int PIECE_BYTES = 1 << 10;

  private final Deque<ByteBuf> held = new ArrayDeque<>(2);
  private boolean passing;

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    held.add((ByteBuf) bytes);
    pass(context);
  }

  /** Netty calls this when the connection wants to read again. */
  @Override
  public void read(ChannelHandlerContext context) {
    pass(context);
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    held.forEach(ByteBuf::release);
    held.clear();
  }

  private void pass(ChannelHandlerContext context) {
    if (passing) {
      return;
    }
    passing = true;
    while (!held.isEmpty() && context.channel().config().isAutoRead()) {
      ByteBuf first = held.getFirst();
      context.fireChannelRead(
          first.readableBytes() > PIECE_BYTES
              ? first.readRetainedSlice(PIECE_BYTES)
              : held.removeFirst());
    }
    passing = false;
  }
}
