package dev.keel.runtime.rpc;

import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Connection;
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

  /** Dials the far end of a caller's tunnel. Null if it may have none, or that disk is unknown. */
  default @Nullable Connection openTunnel(
      ServerConnection caller, DiskId to, Connection.Handler farEnd) {
    return null;
  }

  /** What this broker tells its callers of its cluster. It is asked before each frame. */
  default @Nullable ClusterLineage lineage() {
    return null;
  }

  default void onNotice(ServerConnection caller, Notice notice) {}

  /** The caller's connection is gone. */
  default void onClosed(ServerConnection caller) {}
}
