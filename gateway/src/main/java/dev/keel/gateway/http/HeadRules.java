package dev.keel.gateway.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_RANGE;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_NONE_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_IMPLEMENTED;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;
import static io.netty.handler.codec.http.HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE;

import dev.keel.common.ErrorCode;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What RFC 9110 and RFC 9112 ask of a request's head, beyond what Netty's decoder checks. */
final class HeadRules {
  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([^/?#]*)/?(.*)");
  private static final Pattern AUTHORITY =
      Pattern.compile("(\\[[\\w:.%~-]+]|[\\w.%~!$&'()*+,;=-]*)(:\\d*)?");
  private static final Pattern LIST_SEPARATOR = Pattern.compile("[\\s,]+");
  private static final Set<String> METHODS =
      Set.of("GET", "HEAD", "POST", "PUT", "DELETE", "PATCH", "OPTIONS", "TRACE");

  /** Any other Content-Encoding passes, since some programs name a plain body's charset there. */
  private static final Set<String> COMPRESSIONS =
      Set.of("gzip", "x-gzip", "deflate", "br", "zstd", "compress", "x-compress");

  private HeadRules() {}

  static Optional<HttpProblem> problemOf(HttpRequest head) {
    if (head.protocolVersion().majorVersion() != 1) {
      return unsupported(
          HTTP_VERSION_NOT_SUPPORTED, "This port serves HTTP/1.1, and gRPC has another.");
    }
    if (!METHODS.contains(head.method().name())) {
      return unsupported(NOT_IMPLEMENTED, "No call has that method: GET / lists them all.");
    }
    List<String> hosts = head.headers().getAll(HOST);
    if (hosts.isEmpty()
        ? head.protocolVersion().minorVersion() > 0
        : hosts.size() > 1 || !AUTHORITY.matcher(hosts.getFirst()).matches()) {
      return bad(BAD_REQUEST, "The request must have one Host header, with HOST or HOST:PORT.");
    }
    return problemOfCodings(head.headers()).or(() -> problemOfConditions(head.headers()));
  }

  /** A target may be a whole URL, whose host then replaces the header's (RFC 9112, 3.2.2). */
  static void toOriginForm(HttpRequest head) {
    Matcher url = ABSOLUTE_FORM.matcher(head.uri());
    if (url.matches()) {
      head.setUri("/" + url.group(2)).headers().set(HOST, url.group(1));
    }
  }

  /** RFC 9112, 6.1 and 6.3; RFC 9110, 8.4 and 14.5. */
  private static Optional<HttpProblem> problemOfCodings(HttpHeaders headers) {
    if (headers.contains(TRANSFER_ENCODING)) {
      List<String> codings = listIn(headers, TRANSFER_ENCODING);
      if (codings.isEmpty() || !codings.getLast().equals("chunked")) {
        return bad(
            BAD_REQUEST, "The body has no known end: Transfer-Encoding must end with chunked.");
      }
      if (codings.size() > 1) {
        return unsupported(
            NOT_IMPLEMENTED, "The only Transfer-Encoding that is served is chunked.");
      }
    }
    if (headers.contains(CONTENT_ENCODING)
        && listIn(headers, CONTENT_ENCODING).stream().anyMatch(COMPRESSIONS::contains)) {
      return unsupported(
          UNSUPPORTED_MEDIA_TYPE, "No Content-Encoding is served: send the body plain.");
    }
    return headers.contains(CONTENT_RANGE)
        ? bad(BAD_REQUEST, "A body must be whole: leave out Content-Range.")
        : Optional.empty();
  }

  /**
   * A request whose condition is false must have no effect (RFC 9110, 13.1), so none is ignored.
   */
  private static Optional<HttpProblem> problemOfConditions(HttpHeaders headers) {
    if (headers.contains(IF_MATCH, "*", false) || headers.contains(IF_NONE_MATCH, "*", false)) {
      return unsupported(
          NOT_IMPLEMENTED, "No call takes a condition: leave out If-Match and If-None-Match.");
    }
    return headers.contains(IF_MATCH)
        ? bad(PRECONDITION_FAILED, "Nothing here has an entity tag: leave out If-Match.")
        : Optional.empty();
  }

  private static List<String> listIn(HttpHeaders headers, CharSequence name) {
    String all = String.join(",", headers.getAll(name)).toLowerCase(Locale.ROOT);
    return LIST_SEPARATOR.splitAsStream(all).filter(element -> !element.isEmpty()).toList();
  }

  private static Optional<HttpProblem> bad(HttpResponseStatus status, String detail) {
    return Optional.of(HttpProblem.refusal(status, ErrorCode.BAD_REQUEST, detail));
  }

  private static Optional<HttpProblem> unsupported(HttpResponseStatus status, String detail) {
    return Optional.of(HttpProblem.refusal(status, ErrorCode.UNSUPPORTED, detail));
  }
}
