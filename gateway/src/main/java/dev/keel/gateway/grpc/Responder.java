package dev.keel.gateway.grpc;

import dev.keel.runtime.access.ByteQuota;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Works out the responses of one call, one at a time. */
interface Responder<Q, R> {
  /** It may throw a {@link dev.keel.common.KeelException}, before it has had any effect. */
  CompletableFuture<R> respond(Q request);

  /** What its responses are charged to. */
  default ByteQuota quota() {
    return ByteQuota.UNLIMITED;
  }

  /**
   * Called about twice a second while a request waits for the quota. It may give an answer that has
   * no records, which is not charged.
   */
  default @Nullable CompletableFuture<R> whileThrottled(Q request) {
    return null;
  }

  default void close() {}
}
