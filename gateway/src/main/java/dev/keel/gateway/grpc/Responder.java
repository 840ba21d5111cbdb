package dev.keel.gateway.grpc;

import java.util.concurrent.CompletableFuture;

/** Works out the responses of one call, one at a time. */
interface Responder<Q, R> {
  /** It may throw a {@link dev.keel.common.KeelException}, before it has had any effect. */
  CompletableFuture<R> respond(Q request);

  default void close() {}
}
