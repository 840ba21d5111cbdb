package dev.keel.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Charges a connection for its longest URL and headers, and closes it if the budget has run out.
 * Netty's decoder buffers those until they are whole, and keeps its buffer afterwards.
 */
final class HeadBudget {
  private final MemoryBudget.Share share;
  private long undecodedBytes;
  private long chargedBytes;

  HeadBudget(MemoryBudget budget) {
    this.share = budget.share();
  }

  ChannelHandler beforeDecoder() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        undecodedBytes += ((ByteBuf) bytes).readableBytes();
        context.fireChannelRead(bytes);
        chargedBytes = Math.max(chargedBytes, undecodedBytes);
        if (context.channel().isActive() && !share.resize(chargedBytes)) {
          var unused = context.close();
        }
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) {
        share.release();
        context.fireChannelInactive();
      }
    };
  }

  ChannelHandler afterDecoder() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object decoded) {
        undecodedBytes = 0;
        if (decoded instanceof HttpRequest head) {
          chargedBytes = Math.max(chargedBytes, head.uri().length());
        }
        context.fireChannelRead(decoded);
      }
    };
  }
}
