package dev.keel.gateway.grpc;

import io.grpc.BindableService;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the calls and the requests of the services that need no access token. They have permits of
 * their own, so that strangers take none from callers with a token.
 */
final class PublicServices {
  private static final int MAX_STREAMS = 512;

  /** A request holds one name, which a watch keeps. */
  private static final int MAX_REQUEST_BYTES = 1 << 10;

  /** A call that is answered at once takes none, so that no watches can shut out a probe. */
  private final CallPermits streams = new CallPermits(MAX_STREAMS);

  ServerServiceDefinition limit(BindableService service) {
    ServerServiceDefinition original = service.bindService();
    ServiceDescriptor described = original.getServiceDescriptor();
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>();
    original.getMethods().forEach(method -> methods.add(limit(method)));
    var descriptor =
        ServiceDescriptor.newBuilder(described.getName())
            .setSchemaDescriptor(described.getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    var limited = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(limited::addMethod);
    return limited.build();
  }

  private <Q, R> ServerMethodDefinition<Q, R> limit(ServerMethodDefinition<Q, R> original) {
    MethodDescriptor<Q, R> method = original.getMethodDescriptor();
    return ServerMethodDefinition.create(
        method.toBuilder(
                new ShortRequests<>(method.getRequestMarshaller()), method.getResponseMarshaller())
            .build(),
        (call, headers) -> start(original.getServerCallHandler(), call, headers));
  }

  private <Q, R> ServerCall.Listener<Q> start(
      ServerCallHandler<Q, R> handler, ServerCall<Q, R> call, Metadata headers) {
    GrpcConnection connection = GrpcConnection.of(call);
    boolean streaming = call.getMethodDescriptor().getType() != MethodDescriptor.MethodType.UNARY;
    if (!connection.tryOpenPublicCall()) {
      return refuse(call);
    }
    if (streaming && !streams.tryAcquire(call)) {
      connection.endPublicCall();
      return refuse(call);
    }
    TransferLimits.ofCurrentCall().keepSmall();
    return new SimpleForwardingServerCallListener<>(handler.startCall(call, headers)) {
      @Override
      public void onCancel() {
        release();
        super.onCancel();
      }

      @Override
      public void onComplete() {
        release();
        super.onComplete();
      }

      private void release() {
        connection.endPublicCall();
        if (streaming) {
          streams.release(call);
        }
      }
    };
  }

  private static <Q> ServerCall.Listener<Q> refuse(ServerCall<Q, ?> call) {
    GrpcConnection.of(call).onRefusal();
    GrpcErrors.close(call, CallPermits.EXHAUSTED);
    return new ServerCall.Listener<>() {};
  }

  /** Cancels the call at a request that is malformed, or too long once it is decompressed. */
  private record ShortRequests<Q>(MethodDescriptor.Marshaller<Q> unlimited)
      implements MethodDescriptor.Marshaller<Q> {
    @Override
    public InputStream stream(Q request) {
      return unlimited.stream(request);
    }

    @Override
    public Q parse(InputStream message) {
      try {
        byte[] bytes = message.readNBytes(MAX_REQUEST_BYTES + 1);
        return bytes.length <= MAX_REQUEST_BYTES
            ? unlimited.parse(new ByteArrayInputStream(bytes))
            : cancel();
      } catch (IOException | StatusRuntimeException malformed) {
        return cancel();
      }
    }

    /** gRPC would log an exception with its stack, and needs some request in place of one. */
    private Q cancel() {
      TransferLimits.ofCurrentCall().cancel();
      return unlimited.parse(InputStream.nullInputStream());
    }
  }
}
