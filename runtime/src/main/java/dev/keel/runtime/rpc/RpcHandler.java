package dev.keel.runtime.rpc;

import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** Handles the requests and notices that reach one of a broker's loops. */
public interface RpcHandler {
  /** Must complete {@code done} in the end, on this loop. */
  <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done);

  /** Whether the caller's hello entitles it to more than a few KiB. It may be asked again. */
  default boolean accepts(ServerConnection caller) {
    return true;
  }

  /** Whether a broker that greets with this secret checks access tokens as this one does. */
  default boolean acceptsPeer(@Nullable AccessSecret secret) {
    return secret == null;
  }

  default void onNotice(ServerConnection caller, Notice notice) {}

  /** The caller's connection is gone. */
  default void onClosed(ServerConnection caller) {}
}
