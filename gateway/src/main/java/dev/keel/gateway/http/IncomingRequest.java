package dev.keel.gateway.http;

import dev.keel.common.Bytes;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** What a connection has received, and must respond to in order. */
sealed interface IncomingRequest {
  /** The head of a request. The HTTP client may wait for 100 Continue before sending the body. */
  record Head(boolean expectsContinue) implements IncomingRequest {}

  /** A whole request, with the memory that it holds. */
  record Whole(HttpRequest head, Bytes body, MemoryBudget.Share share) implements IncomingRequest {}

  /** A request that is malformed, over a limit or not allowed. All later input is discarded. */
  record Refused(@Nullable HttpRequest head, HttpProblem problem) implements IncomingRequest {}
}
