package dev.keel.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/**
 * Charges a connection for its longest URL and headers, and closes it if the budget has run out.
 * Netty's decoder buffers those until they are whole, and keeps its buffer afterwards.
 */
final class HeadBudget {
  /** A header of four bytes takes a hundred once it is decoded. */
  private static final int MAX_HEADERS = 100;

  private final MemoryBudget.Share share;
  private int headers;
  private long undecodedBytes;
  private long chargedBytes;

  HeadBudget(MemoryBudget budget) {
    this.share = budget.share();
  }

  /** For the decoder's headers and trailers. It refuses the one that is too many. */
  HttpHeadersFactory counting(DefaultHttpHeadersFactory usual) {
    return usual.withNameValidator(
        name -> {
          if (++headers > MAX_HEADERS) {
            throw new TooLongHttpHeaderException("A request has too many headers.");
          }
          usual.getNameValidator().validateName(name);
        });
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
        headers = 0;
        if (decoded instanceof HttpRequest head) {
          chargedBytes = Math.max(chargedBytes, head.uri().length());
        }
        context.fireChannelRead(decoded);
      }
    };
  }
}
