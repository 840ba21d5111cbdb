package dev.keel.gateway.grpc;

import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * A request that is not parsed yet. If a marshaller throws, gRPC answers UNKNOWN and logs a stack
 * trace. So this one never does, and the call refuses a bad request in its turn.
 */
interface RawRequest {
  MethodDescriptor.Marshaller<RawRequest> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(RawRequest request) {
          return new ByteArrayInputStream(request.bytes());
        }

        @Override
        public RawRequest parse(InputStream message) {
          try {
            byte[] bytes = message.readAllBytes();
            return () -> bytes;
          } catch (IOException | StatusRuntimeException e) {
            Failure failure =
                Status.fromThrowable(e).getCode() == Status.Code.RESOURCE_EXHAUSTED
                    ? GrpcErrors.MESSAGE_TOO_LARGE
                    : GrpcErrors.MALFORMED;
            return () -> {
              throw failure.toException();
            };
          }
        }
      };

  /**
   * The message, decompressed.
   *
   * @throws KeelException if it could not be, or was then too large
   */
  byte[] bytes();
}
