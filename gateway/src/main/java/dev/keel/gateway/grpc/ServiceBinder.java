package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives each method of a generated service its handler. */
final class ServiceBinder {
  private static final Failure TOO_MANY_CALLS =
      Failure.refused(ErrorCode.OVERLOADED, "This broker has too many calls open: try another.");

  private final ServiceDescriptor.Builder descriptor;
  private final CallResources resources;
  private final List<ServerMethodDefinition<byte[], ?>> methods = new ArrayList<>();

  ServiceBinder(ServiceDescriptor generated, CallResources resources) {
    this.descriptor =
        ServiceDescriptor.newBuilder(generated.getName())
            .setSchemaDescriptor(generated.getSchemaDescriptor());
    this.resources = resources;
  }

  /** A method without effects, which is refused however it fails. */
  <Q extends Message, R extends Message> ServiceBinder reading(
      MethodDescriptor<Q, R> method, Parser<Q> parser, Supplier<Responder<Q, R>> responders) {
    return streaming(
        method, call -> new SequentialCall<>(call, resources, parser, responders.get(), false));
  }

  <Q extends Message, R extends Message> ServiceBinder changing(
      MethodDescriptor<Q, R> method, Parser<Q> parser, Responder<Q, R> responder) {
    Responder<Q, R> inMajority =
        request -> {
          resources.requireMajority();
          return responder.respond(request);
        };
    return streaming(
        method, call -> new SequentialCall<>(call, resources, parser, inMajority, true));
  }

  <R extends Message> ServiceBinder streaming(
      MethodDescriptor<?, R> method, Function<ServerCall<byte[], R>, ServedCall<R>> start) {
    MethodDescriptor<byte[], R> unparsed =
        method.toBuilder(RequestParser.UNPARSED, method.getResponseMarshaller()).build();
    ServerCallHandler<byte[], R> handler =
        (call, headers) -> {
          if (resources.permits().tryAcquire()) {
            return start.apply(call);
          }
          GrpcErrors.close(call, TOO_MANY_CALLS);
          return new ServerCall.Listener<>() {};
        };
    descriptor.addMethod(unparsed);
    methods.add(ServerMethodDefinition.create(unparsed, handler));
    return this;
  }

  ServerServiceDefinition build() {
    var service = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(service::addMethod);
    return service.build();
  }
}
