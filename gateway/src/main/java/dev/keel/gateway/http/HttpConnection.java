package dev.keel.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.real.ReadThrottle;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection. Its requests are served one at a time, so that pipelined requests take
 * effect in order. It keeps reading during a request, to notice a disconnect, and stops once
 * another request is queued. One timeout is always running.
 */
final class HttpConnection extends SimpleChannelInboundHandler<IncomingRequest> {
  private static final Failure TIMED_OUT =
      Failure.unknown(
          ErrorCode.UNAVAILABLE,
          "The cluster did not answer in time: check that a majority of brokers is up.");

  private final SocketChannel channel;
  private final HttpRouter router;
  private final HttpLimits limits;
  private final MemoryBudget.Share answerShare;
  private final Semaphore requestPermits;
  private final RefusalLog refusals;
  private final Deque<IncomingRequest> waiting = new ArrayDeque<>();
  private @Nullable Future<?> timer;
  private @Nullable Exchange current;
  private boolean busy;
  private boolean closing;

  private record Exchange(
      PendingResponse pendingResponse, MemoryBudget.Share share, HttpRequest head) {}

  HttpConnection(
      SocketChannel channel,
      HttpRouter router,
      HttpLimits limits,
      MemoryBudget memoryBudget,
      Semaphore requestPermits,
      RefusalLog refusals) {
    this.refusals = refusals;
    this.requestPermits = requestPermits;
    this.channel = channel;
    this.router = router;
    this.limits = limits;
    this.answerShare = memoryBudget.share();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startTimer(limits.transfer(), this::close);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, IncomingRequest incomingRequest) {
    waiting.add(incomingRequest);
    proceed();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    endExchange();
    proceed();
    stopTimer();
  }

  /** The connection has broken, which only the HTTP client can act on. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  private void proceed() {
    while ((closing || !busy) && !waiting.isEmpty()) {
      switch (waiting.removeFirst()) {
        case IncomingRequest.Whole request when closing -> request.share().release();
        case IncomingRequest any when closing -> {}
        case IncomingRequest.Head head -> awaitBody(head);
        case IncomingRequest.Whole request -> serve(request);
        case IncomingRequest.Refused refused ->
            send(report(refused.head(), refused.problem()), false);
      }
    }
    channel.config().setAutoRead(waiting.isEmpty());
  }

  private void awaitBody(IncomingRequest.Head head) {
    startTimer(limits.transfer(), this::close);
    if (head.expectsContinue()) {
      var unused = channel.writeAndFlush(HttpResponses.continueResponse());
    }
  }

  private void serve(IncomingRequest.Whole request) {
    PendingResponse pendingResponse;
    try {
      pendingResponse = start(request);
    } catch (RuntimeException refusal) {
      request.share().release();
      send(report(request.head(), HttpProblem.of(refusal)), HttpUtil.isKeepAlive(request.head()));
      return;
    }
    busy = true;
    Exchange exchange = new Exchange(pendingResponse, request.share(), request.head());
    current = exchange;
    startTimer(
        pendingResponse.maxWait().plus(limits.grace()),
        () -> answer(exchange, null, TIMED_OUT.toException()));
    var unused =
        pendingResponse
            .answer()
            .whenCompleteAsync(
                (body, thrown) -> answer(exchange, body, thrown), channel.eventLoop());
  }

  private PendingResponse start(IncomingRequest.Whole request) {
    if (requestPermits.availablePermits() == 0) {
      throw MemoryBudget.EXHAUSTED.toException();
    }
    PendingResponse pendingResponse = router.start(request.head(), request.body());
    requestPermits.acquireUninterruptibly(); // Only this thread takes permits, so it never waits.
    var unused = pendingResponse.answer().whenComplete((body, thrown) -> requestPermits.release());
    return pendingResponse;
  }

  private void answer(Exchange exchange, @Nullable Object body, @Nullable Throwable thrown) {
    if (!exchange.equals(current)) {
      return; // Its time ran out, or the HTTP client disconnected.
    }
    if (thrown == null) {
      ReadThrottle.onValidMessage(channel);
    }
    PendingResponse pendingResponse = exchange.pendingResponse();
    FullHttpResponse response =
        thrown == null
            ? HttpResponses.ok(requireNonNull(body))
            : report(exchange.head(), pendingResponse.failedWith(thrown));
    endExchange();
    // Only a read can still be refused, and only a read's answer can be very large.
    boolean fits =
        pendingResponse.changesState() || answerShare.resize(response.content().readableBytes());
    send(
        fits ? response : report(exchange.head(), HttpProblem.of(MemoryBudget.EXHAUSTED)),
        HttpUtil.isKeepAlive(exchange.head()));
  }

  /** Counts and logs a problem, and gives its response. */
  private FullHttpResponse report(@Nullable HttpRequest head, HttpProblem problem) {
    String request =
        head == null
            ? "a request"
            : head.method() + " " + new QueryStringDecoder(head.uri()).rawPath();
    refusals.refused(request, channel.remoteAddress(), problem.failure());
    return HttpResponses.of(problem);
  }

  private void endExchange() {
    if (current != null) {
      current.share().release();
      current.pendingResponse().cleanUp().run();
      current = null;
    }
  }

  private void send(FullHttpResponse response, boolean mayKeepAlive) {
    boolean keepAlive = mayKeepAlive && !response.status().equals(HttpResponseStatus.UNAUTHORIZED);
    busy = true;
    response
        .headers()
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    startTimer(limits.transfer(), this::close);
    // A task of its own, or a long pipeline of refusals would make a deep stack.
    channel
        .writeAndFlush(response)
        .addListener(
            written -> channel.eventLoop().execute(() -> sent(keepAlive && written.isSuccess())));
  }

  /** Closing at once could lose the last answer to a reset, if the caller is still sending. */
  private void sent(boolean keepAlive) {
    answerShare.release();
    busy = false;
    if (!keepAlive) {
      closing = true;
      var unused = channel.shutdownOutput();
    } else if (!closing) {
      startTimer(limits.idle(), this::close);
    }
    proceed();
  }

  private void close() {
    var unused = channel.close();
  }

  private void startTimer(Duration limit, Runnable otherwise) {
    stopTimer();
    timer = channel.eventLoop().schedule(otherwise, limit.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
