package dev.keel.gateway.http;

import dev.keel.common.Bytes;
import dev.keel.protocol.result.Failure;
import io.netty.handler.codec.http.HttpRequest;

/** Something that a caller has sent, and that must be answered in its turn. */
sealed interface IncomingRequest {
  /** The head of a request. Its caller may want a go-ahead before sending the body. */
  record Head(boolean expectsContinue) implements IncomingRequest {}

  /** A whole request, with the memory that it holds. */
  record Whole(HttpRequest head, Bytes body, MemoryBudget.Share share) implements IncomingRequest {}

  /** A request that could not be taken in. Nothing after it is understood. */
  record Refused(Failure failure) implements IncomingRequest {}
}
