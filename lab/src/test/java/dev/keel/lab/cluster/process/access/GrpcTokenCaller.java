package dev.keel.lab.cluster.process.access;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.process.fixture.Unchecked;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import org.jspecify.annotations.Nullable;

/** Calls any gRPC method with any secret, all on one connection. */
final class GrpcTokenCaller implements AutoCloseable {
  private final ManagedChannel channel;

  GrpcTokenCaller(String address) {
    channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
  }

  /** Opens a call, and sends one request. */
  <Q, R> BlockingClientCall<Q, R> open(
      @Nullable String secret, MethodDescriptor<Q, R> method, Q request) {
    var headers = new Metadata();
    if (secret != null) {
      headers.put(key("authorization"), "Bearer " + secret);
    }
    BlockingClientCall<Q, R> call =
        ClientCalls.blockingBidiStreamingCall(
            ClientInterceptors.intercept(
                channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
            method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build(),
            CallOptions.DEFAULT);
    try {
      if (call.write(request) && method.getType().clientSendsOneMessage()) {
        call.halfClose();
      }
    } catch (StatusException refusedAlready) {
      // The next read throws it again.
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    return call;
  }

  <Q, R> R ask(String secret, MethodDescriptor<Q, R> method, Q request) {
    BlockingClientCall<Q, R> call = open(secret, method, request);
    R response = Unchecked.get(call::read);
    call.cancel("One response is enough.", null);
    return response;
  }

  /** Null if the first response is a success. */
  <Q, R> @Nullable ErrorCode codeOf(
      @Nullable String secret, MethodDescriptor<Q, R> method, Q request) {
    BlockingClientCall<Q, R> call = open(secret, method, request);
    ErrorCode code = codeOfNext(call);
    call.cancel("One response is enough.", null);
    return code;
  }

  /** Null if the call has another response. */
  static @Nullable ErrorCode codeOfNext(BlockingClientCall<?, ?> call) {
    try {
      requireNonNull(call.read());
      return null;
    } catch (StatusException failure) {
      return ErrorCode.valueOf(requireNonNull(failure.getTrailers()).get(key("keel-code")));
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
