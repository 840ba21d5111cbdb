package dev.keel.runtime.real;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of one listener's bytes that may yet prove to be garbage. Oversized messages
 * would otherwise take the thread that well-behaved clients share, and keep the garbage collector
 * busy.
 *
 * <p>A connection may send a message of {@link #FREE_BYTES}, plus twice all its valid messages, at
 * full speed. So batches are never slowed, and of a client's large records only the first is.
 */
public final class ReadThrottle {
  private static final long FREE_BYTES = 2 << 20;
  private static final long BYTES_PER_SECOND = 16 << 20;

  /** A client gives a broker up if its message makes no progress. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final AttributeKey<Meter> METER = AttributeKey.valueOf("keel-read-throttle");

  private long paidUntilNanos = System.nanoTime();

  public void install(Channel channel) {
    Meter meter = new Meter();
    channel.attr(METER).set(meter);
    channel.pipeline().addFirst(meter);
  }

  /** Call it on the channel's loop. */
  public static void onValidMessage(Channel channel) {
    Meter meter = channel.attr(METER).get();
    if (meter != null) {
      meter.validBytes += meter.pendingBytes;
      meter.pendingBytes = 0;
    }
  }

  private synchronized long pauseNanosFor(int bytes) {
    long now = System.nanoTime();
    long cost = TimeUnit.SECONDS.toNanos(bytes) / BYTES_PER_SECOND;
    long pause = Math.min(Math.max(0, paidUntilNanos - now) + cost, MAX_PAUSE_NANOS);
    paidUntilNanos = now + pause;
    return pause;
  }

  private final class Meter extends ChannelInboundHandlerAdapter {
    private long validBytes;
    private long pendingBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int bytes = ((ByteBuf) message).readableBytes();
      pendingBytes += bytes;
      context.fireChannelRead(message);
      var config = context.channel().config();
      if (pendingBytes > FREE_BYTES + 2 * validBytes && config.isAutoRead()) {
        config.setAutoRead(false);
        var unused =
            context
                .executor()
                .schedule(
                    () -> config.setAutoRead(true), pauseNanosFor(bytes), TimeUnit.NANOSECONDS);
      }
    }
  }
}
