package dev.keel.gateway.grpc;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.gateway.http.RemoteFailures;
import dev.keel.protocol.result.Failure;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns Keel's failures into a gRPC status, with the code and the outcome as trailers. */
final class GrpcErrors {
  private static final Logger LOG = LoggerFactory.getLogger(GrpcErrors.class);
  private static final Metadata.Key<String> CODE =
      Metadata.Key.of("keel-code", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> OUTCOME =
      Metadata.Key.of("keel-outcome", Metadata.ASCII_STRING_MARSHALLER);

  /** A message may quote the caller's input, and clients drop trailers of over 8 KiB. */
  private static final int MAX_MESSAGE_CHARS = 500;

  static final Failure MESSAGE_TOO_LARGE =
      Failure.refused(
          ErrorCode.TOO_LARGE,
          "Uncompressed, a request may hold at most 9 MiB for Produce, and 1 MiB for any other call.");
  static final Failure MALFORMED =
      Failure.refused(
          ErrorCode.BAD_REQUEST, "The request is not the message that keel.proto describes.");
  static final Failure NO_REQUEST =
      Failure.refused(ErrorCode.BAD_REQUEST, "The call has no request.");
  private static final Failure BUG =
      Failure.unknown(ErrorCode.UNAVAILABLE, "The broker met a bug, which its log describes.");

  /** For these cases, known by their messages, gRPC's doc/statuscodes.md prescribes the status. */
  private static final Map<String, Status> PRESCRIBED =
      Map.of(
          MESSAGE_TOO_LARGE.message(), Status.RESOURCE_EXHAUSTED,
          MALFORMED.message(), Status.INTERNAL,
          NO_REQUEST.message(), Status.UNIMPLEMENTED,
          BUG.message(), Status.UNKNOWN);

  private GrpcErrors() {}

  static Failure failureOf(Throwable thrown) {
    return switch (thrown) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          failureOf(wrapper.getCause());
      case KeelException known -> RemoteFailures.of(Failure.of(known));
      default -> {
        LOG.error("A gRPC call met a bug.", thrown);
        yield BUG;
      }
    };
  }

  static void close(ServerCall<?, ?> call, Failure failure) {
    var trailers = new Metadata();
    trailers.put(CODE, failure.code().name());
    trailers.put(OUTCOME, failure.outcome().name().toLowerCase(Locale.ROOT));
    String message = failure.message();
    String shortened = message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS));
    Status status = PRESCRIBED.getOrDefault(message, statusOf(failure.code()));
    // The cause is not sent. RefusalTracer reads it.
    call.close(status.withDescription(shortened).withCause(failure.toException()), trailers);
  }

  static KeelException badRequest(String message) {
    return KeelException.refused(ErrorCode.BAD_REQUEST, message);
  }

  private static Status statusOf(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST, INVALID_CURSOR, TOO_LARGE -> Status.INVALID_ARGUMENT;
      case NO_SUCH_TOPIC, NO_SUCH_GROUP, UNKNOWN_MEMBER -> Status.NOT_FOUND;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case FORBIDDEN -> Status.PERMISSION_DENIED;
      case CONFLICT -> Status.FAILED_PRECONDITION;
      case STALE_TERM, STALE_GENERATION, NOT_OWNER -> Status.ABORTED;
      case CURSOR_EXPIRED, POSSIBLE_GAP -> Status.OUT_OF_RANGE;
      case UNSUPPORTED -> Status.UNIMPLEMENTED;
      case OVERLOADED, DISK_FULL -> Status.RESOURCE_EXHAUSTED;
      case UNAVAILABLE,
          NOT_INITIALIZED,
          WRONG_CLUSTER,
          CLOSED,
          NOT_LEADER,
          MOVED,
          OUT_OF_ORDER,
          MINORITY ->
          Status.UNAVAILABLE;
    };
  }
}
