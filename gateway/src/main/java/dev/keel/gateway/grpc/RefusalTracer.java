package dev.keel.gateway.grpc;

import dev.keel.common.KeelException;
import dev.keel.gateway.http.RefusalLog;
import dev.keel.protocol.result.Failure;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Reports a call that fails, also if it is gRPC itself that refuses a message for its size. */
final class RefusalTracer extends ServerStreamTracer.Factory {
  private final RefusalLog refusals;

  RefusalTracer(RefusalLog refusals) {
    this.refusals = refusals;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return new ServerStreamTracer() {
      private @Nullable SocketAddress caller;

      @Override
      public void serverCallStarted(ServerCallInfo<?, ?> call) {
        caller = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
      }

      @Override
      public void streamClosed(Status status) {
        if (status.getCause() instanceof KeelException refusal) {
          refusals.refused(method, caller, Failure.of(refusal));
        } else if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED) {
          refusals.refused(method, caller, GrpcErrors.MESSAGE_TOO_LARGE);
        }
      }
    };
  }
}
