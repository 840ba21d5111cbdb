package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.BearerTokens;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.access.Principal;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Gives each method of a generated service its handler, and authenticates every call. */
final class ServiceBinder {

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final ServiceDescriptor.Builder descriptor;
  private final CallResources resources;
  private final List<ServerMethodDefinition<RawRequest, ?>> methods = new ArrayList<>();

  ServiceBinder(ServiceDescriptor generated, CallResources resources) {
    this.descriptor =
        ServiceDescriptor.newBuilder(generated.getName())
            .setSchemaDescriptor(generated.getSchemaDescriptor());
    this.resources = resources;
  }

  /** A method without effects, which is refused however it fails. */
  <Q extends Message, R extends Message> ServiceBinder reading(
      MethodDescriptor<Q, R> method,
      Parser<Q> parser,
      RpcAccess<Q> access,
      Function<Principal, Responder<Q, R>> responders) {
    return streaming(
        method,
        (call, caller) ->
            new SequentialCall<>(
                call, caller, resources, parser, access, responders.apply(caller), false));
  }

  <Q extends Message, R extends Message> ServiceBinder changing(
      MethodDescriptor<Q, R> method,
      Parser<Q> parser,
      RpcAccess<Q> access,
      Responder<Q, R> responder) {
    return changingAs(method, parser, access, caller -> responder);
  }

  /** The same, for a change that depends on who asks. */
  <Q extends Message, R extends Message> ServiceBinder changingAs(
      MethodDescriptor<Q, R> method,
      Parser<Q> parser,
      RpcAccess<Q> access,
      Function<Principal, Responder<Q, R>> responders) {
    return streaming(
        method,
        (call, caller) -> {
          Responder<Q, R> inMajority =
              request -> {
                resources.requireMajority();
                return responders.apply(caller).respond(request);
              };
          return new SequentialCall<>(call, caller, resources, parser, access, inMajority, true);
        });
  }

  /** The call that {@code start} makes must authorize each of its requests. */
  <R extends Message> ServiceBinder streaming(
      MethodDescriptor<?, R> method,
      BiFunction<ServerCall<RawRequest, R>, Principal, ServedCall<R>> start) {
    MethodDescriptor<RawRequest, R> unparsed =
        method.toBuilder(RawRequest.MARSHALLER, method.getResponseMarshaller()).build();
    ServerCallHandler<RawRequest, R> handler =
        (call, headers) -> {
          Principal caller;
          try {
            caller = authenticate(call, headers);
          } catch (KeelException refusal) {
            GrpcConnection.of(call).onRefusal();
            return refuse(call, Failure.of(refusal));
          }
          GrpcConnection.of(call).onValidToken(caller);
          return resources.permits().tryAcquire(call)
              ? start.apply(call, caller)
              : refuse(call, CallPermits.EXHAUSTED);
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

  private Principal authenticate(ServerCall<?, ?> call, Metadata headers) {
    return BearerTokens.authenticate(
        resources.authenticator(),
        headers.get(AUTHORIZATION),
        BearerTokens.originOf("gRPC", call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
  }

  private static ServerCall.Listener<RawRequest> refuse(ServerCall<?, ?> call, Failure failure) {
    GrpcErrors.close(call, failure);
    return new ServerCall.Listener<>() {};
  }
}
