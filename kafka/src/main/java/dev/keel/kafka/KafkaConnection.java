package dev.keel.kafka;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.real.ConnectionLimiter;
import dev.keel.runtime.real.ReadThrottle;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One producer's connection. It cuts frames, begins their requests at once, and writes the
 * responses in the same order, as Kafka's protocol requires. It stops reading while too much is in
 * flight, or the access token is over its quota.
 */
final class KafkaConnection extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);
  private static final int MAX_FRAME_BYTES = 16 << 20;

  /** Kafka's own limit on a request. Up to here an {@link OversizedBatch} is skipped. */
  private static final int MAX_OVERSIZED_FRAME_BYTES = 100 << 20;

  /** A caller without an access token must not take up the memory of those that have one. */
  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 4 << 10;

  /** A producer needs four: ApiVersions, perhaps twice, and the two of SASL. */
  private static final int MAX_UNAUTHENTICATED_REQUESTS = 8;

  private static final long MINORITY_CHECK_MILLIS = 200;
  private static final long END_SOON_MILLIS = 1000;
  private static final int PAUSE_AT_REQUESTS = 64;
  private static final long PAUSE_AT_BYTES = 8 << 20;

  /**
   * For a frame to arrive, and for a response to be taken, since both hold shared memory; and for
   * authentication.
   */
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** An empty {@code response} is that of a produce with {@code acks=0}. */
  private record Pending(
      KafkaExchange exchange, CompletableFuture<Optional<ByteBuffer>> response) {}

  private final SocketChannel channel;
  private final KafkaRequestDispatcher requests;
  private final MemoryBudget budget;
  private final MemoryBudget.Share partialFrame;
  private final BooleanSupplier inMinority;
  private final KafkaRefusalLog refusals;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private @Nullable ScheduledFuture<?> frameTimeout;
  private int maxFrameBytes = MAX_UNAUTHENTICATED_FRAME_BYTES;
  private ByteQuota quota = ByteQuota.UNLIMITED;
  private long requestsLeft = MAX_UNAUTHENTICATED_REQUESTS;
  private @Nullable String token;
  private boolean throttled;

  /** Set while input that has been read waits for earlier requests to end. */
  private @Nullable ChannelHandlerContext stalled;

  private int bytesToSkip;
  private int openRequests;
  private long openBytes;
  private boolean discardingInput;
  private boolean endingSoon;
  private boolean outputEnded;
  private boolean watchingForMinority;

  KafkaConnection(
      SocketChannel channel,
      KafkaRequestDispatcher requests,
      MemoryBudget budget,
      BooleanSupplier inMinority,
      KafkaRefusalLog refusals) {
    this.channel = channel;
    this.requests = requests;
    this.budget = budget;
    this.partialFrame = budget.share();
    this.inMinority = inMinority;
    this.refusals = refusals;
  }

  /** Closes the connection unless it is authenticated soon, and when its token is revoked. */
  void awaitAuthentication(SaslSession sasl) {
    ScheduledFuture<?> timeout = closeAfterTimeout();
    var unused = channel.closeFuture().addListener(closed -> timeout.cancel(false));
    var unusedResult =
        sasl.authenticated()
            .thenAccept(
                caller -> {
                  timeout.cancel(false);
                  token = caller.name();
                  maxFrameBytes = MAX_OVERSIZED_FRAME_BYTES;
                  requestsLeft = Long.MAX_VALUE;
                  quota = caller.produceQuota();
                  Runnable stopWatching =
                      caller.whenRevoked(
                          () ->
                              channel
                                  .eventLoop()
                                  .execute(() -> drop("its access token has been revoked")));
                  var unusedListener =
                      channel.closeFuture().addListener(closed -> stopWatching.run());
                });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (bytesToSkip > 0 && message instanceof ByteBuf bytes) {
      int skipped = Math.min(bytesToSkip, bytes.readableBytes());
      bytes.skipBytes(skipped);
      bytesToSkip -= skipped;
    }
    super.channelRead(context, message);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (discardingInput) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (input.readableBytes() < Integer.BYTES || (frameTimeout == null && isThrottled(context))) {
      return;
    }
    if (frameTimeout == null && hasTooMuchInFlight()) {
      stalled = context;
      return;
    }
    int length = input.getInt(input.readerIndex());
    if (length <= 0 || length > MAX_OVERSIZED_FRAME_BYTES) {
      drop("a request must be plain text in Kafka's protocol, of at most 16 MiB");
    } else if (length > maxFrameBytes || requestsLeft == 0) {
      drop("it must first authenticate, with SASL PLAIN");
    } else if (inMinority.getAsBoolean() && isProduce(input)) {
      drop("this broker is in a minority");
    } else if (Math.min(length, input.readableBytes() - Integer.BYTES) > MAX_FRAME_BYTES) {
      (isProduce(input) ? OversizedBatch.cut(input) : OptionalInt.empty())
          .ifPresentOrElse(
              left -> bytesToSkip = left, () -> drop("a request may hold at most 16 MiB"));
    } else if (input.readableBytes() - Integer.BYTES >= length) {
      endPartialFrame();
      byte[] frame = new byte[length];
      input.skipBytes(Integer.BYTES).readBytes(frame);
      begin(ByteBuffer.wrap(frame));
    } else if (!partialFrame.resize(input.readableBytes())) {
      drop("too much data is in flight");
    } else if (frameTimeout == null) {
      frameTimeout = closeAfterTimeout();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    endPartialFrame();
  }

  /** The decoder would otherwise ask for more input whenever it has passed no message on. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    LOG.debug("The connection of Kafka client {} failed.", channel.remoteAddress(), thrown);
    var unused = channel.close();
  }

  /** Whether the next frame must wait for the quota. If so, decoding resumes by itself. */
  private boolean isThrottled(ChannelHandlerContext context) {
    long delayNanos = quota.delayNanos(System.nanoTime());
    if (delayNanos > TRANSFER_TIMEOUT.toNanos()) {
      // The producer would give up first, and a socket that is not read does not show its close.
      drop("its access token is far over its quota");
      return true;
    }
    if (delayNanos > 0 && !throttled) {
      throttled = true;
      updateAutoRead();
      var unused =
          channel
              .eventLoop()
              .schedule(
                  () -> {
                    throttled = false;
                    resume(context);
                  },
                  delayNanos,
                  TimeUnit.NANOSECONDS);
    }
    return throttled;
  }

  private void resume(ChannelHandlerContext context) {
    stalled = null;
    updateAutoRead();
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception thrown) {
      exceptionCaught(context, thrown);
    }
  }

  private void begin(ByteBuffer frame) {
    requestsLeft--;
    KafkaExchange exchange =
        new KafkaExchange(budget, Math.max(0, MemoryBudget.FREE_BYTES - openBytes));
    CompletableFuture<Optional<ByteBuffer>> response;
    try {
      response = requests.dispatch(frame, exchange);
    } catch (RuntimeException malformed) {
      exchange.release();
      drop(
          malformed instanceof ApiException refusal
              ? String.valueOf(refusal.getMessage())
              : malformed.toString());
      return;
    }
    ReadThrottle.onValidMessage(channel);
    if (token == null) {
      ConnectionLimiter.waiveDeadline(channel);
    } else {
      discardingInput |= !ConnectionLimiter.establish(channel, token);
    }
    discardingInput |= exchange.isLast();
    pending.add(new Pending(exchange, response));
    if (!watchingForMinority) {
      watchForMinority();
    }
    account(1, exchange.heldBytes());
    var unused = response.whenCompleteAsync((bytes, thrown) -> respond(), channel.eventLoop());
  }

  /**
   * A producer goes to another listener only once its connection has ended. So it must not wait for
   * requests that a broker which is cut off cannot finish.
   */
  private void watchForMinority() {
    watchingForMinority = !pending.isEmpty() && !outputEnded && channel.isOpen();
    if (watchingForMinority) {
      Pending oldest = pending.getFirst();
      var unused =
          channel
              .eventLoop()
              .schedule(
                  () -> {
                    if (!oldest.response().isDone() && inMinority.getAsBoolean()) {
                      drop("this broker is in a minority");
                      endOutput();
                    }
                    watchForMinority();
                  },
                  MINORITY_CHECK_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }

  /** A minority serves the other requests, so that its metadata can send the producer elsewhere. */
  private static boolean isProduce(ByteBuf input) {
    return input.readableBytes() >= Integer.BYTES + Short.BYTES
        && input.getShort(input.readerIndex() + Integer.BYTES) == ApiKeys.PRODUCE.id;
  }

  /** Earlier requests still get their responses, so that their records are not sent again. */
  private void drop(String reason) {
    refusals.dropped(reason);
    end();
  }

  /** Begins no more requests, and closes once those that it has begun are answered. */
  void end() {
    discardingInput = true;
    respond();
  }

  private void respond() {
    while (!pending.isEmpty() && pending.getFirst().response().isDone()) {
      Pending next = pending.removeFirst();
      boolean failed = next.response().isCompletedExceptionally();
      if (outputEnded || failed || next.response().join().isEmpty()) {
        finish(next.exchange());
      } else {
        write(next.response().join().get(), next.exchange());
      }
      discardingInput |= next.exchange().isLast();
      if (next.exchange().endsSoon() && !endingSoon) {
        endingSoon = true;
        var unused =
            channel.eventLoop().schedule(this::end, END_SOON_MILLIS, TimeUnit.MILLISECONDS);
      }
      if (failed) {
        endOutput();
      }
    }
    if (discardingInput && pending.isEmpty()) {
      endOutput();
    }
  }

  private void write(ByteBuffer response, KafkaExchange exchange) {
    ByteBuf frame =
        Unpooled.wrappedBuffer(
            Unpooled.copyInt(response.remaining()), Unpooled.wrappedBuffer(response));
    ChannelFuture written = channel.writeAndFlush(frame).addListener(done -> finish(exchange));
    if (!written.isDone()) {
      ScheduledFuture<?> timeout = closeAfterTimeout();
      var unused = written.addListener(done -> timeout.cancel(false));
    }
  }

  /** A close with input unread would reset the connection, and lose the last response. */
  private void endOutput() {
    if (!outputEnded) {
      outputEnded = true;
      discardingInput = true;
      var unused =
          channel
              .writeAndFlush(Unpooled.EMPTY_BUFFER)
              .addListener(
                  done -> {
                    var unusedShutdown = channel.shutdownOutput();
                  });
      channel.config().setAutoRead(true);
      ScheduledFuture<?> timeout = closeAfterTimeout();
      // The timer would keep a closed connection in memory.
      var unusedListener = channel.closeFuture().addListener(closed -> timeout.cancel(false));
    }
  }

  private void finish(KafkaExchange exchange) {
    exchange.release();
    account(-1, -exchange.heldBytes());
    ChannelHandlerContext context = stalled;
    if (context != null && !hasTooMuchInFlight()) {
      channel.eventLoop().execute(() -> resume(context));
    }
  }

  private void account(int requestCount, long bytes) {
    openRequests += requestCount;
    openBytes += bytes;
    updateAutoRead();
  }

  private void updateAutoRead() {
    channel
        .config()
        .setAutoRead(discardingInput || (!throttled && stalled == null && !hasTooMuchInFlight()));
  }

  private boolean hasTooMuchInFlight() {
    return openRequests >= PAUSE_AT_REQUESTS || openBytes >= PAUSE_AT_BYTES;
  }

  private void endPartialFrame() {
    partialFrame.release();
    if (frameTimeout != null) {
      frameTimeout.cancel(false);
      frameTimeout = null;
    }
  }

  private ScheduledFuture<?> closeAfterTimeout() {
    return channel
        .eventLoop()
        .schedule(
            () -> {
              var unused = channel.close();
            },
            TRANSFER_TIMEOUT.toMillis(),
            TimeUnit.MILLISECONDS);
  }
}
