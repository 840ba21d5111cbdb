package dev.keel.broker.access;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.ServerConnection;
import org.jspecify.annotations.Nullable;

/** Refuses a client that dials the control loop, which would bypass the {@link AccessEnforcer}. */
public record BrokersOnlyHandler(Authenticator authenticator, RpcHandler next)
    implements RpcHandler {
  @Override
  public boolean accepts(ServerConnection caller) {
    return caller.broker() != null;
  }

  @Override
  public boolean acceptsPeer(@Nullable AccessSecret secret) {
    return authenticator.acceptsPeer(secret);
  }

  @Override
  public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
    if (caller.broker() != null) {
      next.handle(caller, request, done);
    } else {
      done.refuse(ErrorCode.FORBIDDEN, "Only a broker may use a control connection.");
    }
  }

  @Override
  public void onNotice(ServerConnection caller, Notice notice) {
    if (caller.broker() != null) {
      next.onNotice(caller, notice);
    }
  }

  @Override
  public @Nullable ClusterLineage lineage() {
    return next.lineage();
  }

  @Override
  public void onClosed(ServerConnection caller) {
    next.onClosed(caller);
  }
}
