package dev.keel.gateway.grpc;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import io.grpc.HandlerRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import org.jspecify.annotations.Nullable;

/** Refuses a method that no service has, as gRPC would, and counts that against its connection. */
final class UnknownMethods extends HandlerRegistry {
  @Override
  public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
    return ServerMethodDefinition.create(
        MethodDescriptor.newBuilder(RawRequest.MARSHALLER, RawRequest.MARSHALLER)
            .setFullMethodName(name)
            .setType(MethodDescriptor.MethodType.UNKNOWN)
            .build(),
        (call, headers) -> {
          GrpcConnection.of(call).onRefusal();
          GrpcErrors.close(
              call, Failure.refused(ErrorCode.UNSUPPORTED, "Method not found: " + name));
          return new ServerCall.Listener<>() {};
        });
  }
}
