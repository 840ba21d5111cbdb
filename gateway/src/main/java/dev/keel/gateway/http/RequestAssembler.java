package dev.keel.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.real.ConnectionLimiter;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the chunks of one connection's requests into {@link IncomingRequest}s, within the
 * limits.
 */
final class RequestAssembler extends SimpleChannelInboundHandler<HttpObject> {
  private static final HttpProblem MALFORMED =
      HttpProblem.of(Failure.refused(ErrorCode.BAD_REQUEST, "The request is not valid HTTP/1.1."));
  private static final HttpProblem URL_TOO_LONG =
      HttpProblem.refusal(
          new HttpResponseStatus(414, "URI Too Long"), ErrorCode.TOO_LARGE, "The URL is too long.");
  private static final HttpProblem HEADERS_TOO_LARGE =
      HttpProblem.refusal(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          ErrorCode.TOO_LARGE,
          "The headers are too long, or there are over 100 of them.");

  private record Partial(HttpRequest head, ByteArrayOutputStream body, MemoryBudget.Share share) {}

  private final int maxBodyBytes;
  private final MemoryBudget memoryBudget;
  private final HttpAuthorizer authorizer;
  private @Nullable Partial partial;
  private boolean established;
  private boolean discarding;

  RequestAssembler(int maxBodyBytes, MemoryBudget memoryBudget, HttpAuthorizer authorizer) {
    this.authorizer = authorizer;
    this.maxBodyBytes = maxBodyBytes;
    this.memoryBudget = memoryBudget;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject piece) {
    if (discarding) {
      return;
    }
    if (piece.decoderResult().isFailure()) {
      refuse(
          context,
          null,
          switch (piece.decoderResult().cause()) {
            case TooLongHttpLineException e ->
                piece instanceof HttpRequest ? URL_TOO_LONG : MALFORMED;
            case TooLongFrameException e -> HEADERS_TOO_LARGE;
            default -> MALFORMED;
          });
    } else if (piece instanceof HttpRequest head) {
      begin(context, head);
    } else if (piece instanceof HttpContent content) {
      add(context, requireNonNull(partial), content);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
    context.fireChannelInactive();
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    Optional<HttpProblem> broken = HeadRules.problemOf(head);
    if (broken.isPresent()) {
      refuse(context, head, broken.get());
      return;
    }
    HeadRules.toOriginForm(head);
    Failure refusal =
        HttpUtil.getContentLength(head, 0L) > maxBodyBytes
            ? bodyTooLarge()
            : authorizer.refusalOf(head);
    if (refusal != null) {
      refuse(context, head, HttpProblem.of(refusal));
      return;
    }
    if (!hasPlace(context.channel(), head)) {
      discardInput();
      return;
    }
    partial = new Partial(head, new ByteArrayOutputStream(), memoryBudget.share());
    context.fireChannelRead(new IncomingRequest.Head(HttpUtil.is100ContinueExpected(head)));
  }

  /** Only a token earns a client's place, so that probes and strangers cannot take the last. */
  private boolean hasPlace(Channel channel, HttpRequest head) {
    String token = established ? null : authorizer.tokenOf(head);
    if (token == null) {
      ConnectionLimiter.waiveDeadline(channel);
      return true;
    }
    established = true;
    return ConnectionLimiter.establish(channel, token);
  }

  private void add(ChannelHandlerContext context, Partial request, HttpContent piece) {
    long size = (long) request.body().size() + piece.content().readableBytes();
    if (size > maxBodyBytes) {
      refuse(context, request.head(), HttpProblem.of(bodyTooLarge()));
    } else if (!request.share().resize(size)) {
      refuse(context, request.head(), HttpProblem.of(MemoryBudget.EXHAUSTED));
    } else {
      request.body().writeBytes(ByteBufUtil.getBytes(piece.content()));
      if (piece instanceof LastHttpContent) {
        partial = null;
        Bytes body = Bytes.wrap(request.body().toByteArray());
        context.fireChannelRead(new IncomingRequest.Whole(request.head(), body, request.share()));
      }
    }
  }

  private void refuse(ChannelHandlerContext context, @Nullable HttpRequest head, HttpProblem why) {
    discardInput();
    context.fireChannelRead(new IncomingRequest.Refused(head, why));
  }

  private void discardInput() {
    discarding = true;
    if (partial != null) {
      partial.share().release();
      partial = null;
    }
  }

  private Failure bodyTooLarge() {
    return Failure.refused(
        ErrorCode.TOO_LARGE,
        "A body may hold at most " + maxBodyBytes + " bytes: send less at a time.");
  }
}
