package dev.keel.gateway.grpc;

import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Refuses a method that no service has, as gRPC would, and counts that against its connection. */
final class UnknownMethods extends HandlerRegistry {
  @Override
  public ServerMethodDefinition<?, ?> lookupMethod(String name, @Nullable String authority) {
    return ServerMethodDefinition.create(
        MethodDescriptor.newBuilder(RequestParser.UNPARSED, RequestParser.UNPARSED)
            .setFullMethodName(name)
            .setType(MethodDescriptor.MethodType.UNKNOWN)
            .build(),
        (call, headers) -> {
          GrpcConnection.of(call).onRefusal();
          call.close(
              Status.UNIMPLEMENTED.withDescription("Method not found: " + name), new Metadata());
          return new ServerCall.Listener<>() {};
        });
  }
}
