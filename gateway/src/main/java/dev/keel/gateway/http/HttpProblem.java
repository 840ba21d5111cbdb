package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Failure;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An error response, as RFC 9457 problem details.
 *
 * @param allow the allowed methods, for a 405 response
 */
record HttpProblem(HttpResponseStatus status, Failure failure, @Nullable String allow) {
  private static final Logger LOG = LoggerFactory.getLogger(HttpProblem.class);

  /** The body. Its type is the default one, which says that the title is the status's. */
  record Body(
      String type, String title, int status, String detail, ErrorCode code, String outcome) {}

  static HttpProblem of(Failure failure) {
    return new HttpProblem(statusOf(failure.code()), RemoteFailures.of(failure), null);
  }

  /** For a case to which HTTP gives a more exact status than that of its code. */
  static HttpProblem refusal(HttpResponseStatus status, ErrorCode code, String detail) {
    return new HttpProblem(status, Failure.refused(code, detail), null);
  }

  static HttpProblem of(Throwable thrown) {
    return switch (thrown) {
      case CompletionException wrapper when wrapper.getCause() != null -> of(wrapper.getCause());
      case KeelException known -> of(Failure.of(known));
      case NoSuchRoute lost -> lost.problem();
      default -> {
        LOG.error("An HTTP request met a bug.", thrown);
        yield new HttpProblem(
            HttpResponseStatus.INTERNAL_SERVER_ERROR,
            Failure.unknown(
                ErrorCode.UNAVAILABLE, "The broker met a bug, which its log describes."),
            null);
      }
    };
  }

  HttpProblem refused() {
    return new HttpProblem(status, failure.withOutcome(Outcome.REFUSED), allow);
  }

  Body body() {
    return new Body(
        "about:blank",
        status.reasonPhrase(),
        status.code(),
        failure.message(),
        failure.code(),
        failure.outcome().name().toLowerCase(Locale.ROOT));
  }

  private static HttpResponseStatus statusOf(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST, INVALID_CURSOR -> HttpResponseStatus.BAD_REQUEST;
      case NO_SUCH_TOPIC, NO_SUCH_GROUP, UNKNOWN_MEMBER -> HttpResponseStatus.NOT_FOUND;
      case CONFLICT, STALE_TERM, STALE_GENERATION, NOT_OWNER -> HttpResponseStatus.CONFLICT;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
      case CURSOR_EXPIRED, POSSIBLE_GAP -> HttpResponseStatus.GONE;
      case TOO_LARGE -> new HttpResponseStatus(413, "Content Too Large");
      case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE,
          NOT_INITIALIZED,
          WRONG_CLUSTER,
          CLOSED,
          NOT_LEADER,
          MOVED,
          OUT_OF_ORDER,
          MINORITY ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      case UNSUPPORTED -> HttpResponseStatus.NOT_IMPLEMENTED;
      case DISK_FULL -> HttpResponseStatus.INSUFFICIENT_STORAGE;
    };
  }
}
