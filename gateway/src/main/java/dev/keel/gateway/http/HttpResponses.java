package dev.keel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.common.Bytes;
import dev.keel.gateway.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.Date;

/** Builds HTTP responses from results and problems. */
final class HttpResponses {
  /**
   * A page may load and call only its own broker. Trusted Types forbid it to parse any text as
   * HTML.
   */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
          + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
          + "require-trusted-types-for 'script'; trusted-types 'none'";

  private HttpResponses() {}

  static FullHttpResponse ok(Object value) {
    return switch (value) {
      case RawBody raw -> restrictedInBrowsers(response(HttpResponseStatus.OK, raw));
      case Redirect redirect -> {
        var response = response(HttpResponseStatus.FOUND, new RawBody("text/plain", Bytes.EMPTY));
        response.headers().set(HttpHeaderNames.LOCATION, redirect.location());
        yield response;
      }
      default -> json(HttpResponseStatus.OK, "application/json", value);
    };
  }

  static FullHttpResponse of(HttpProblem problem) {
    FullHttpResponse response = json(problem.status(), "application/problem+json", problem.body());
    if (problem.allow() != null) {
      response.headers().set(HttpHeaderNames.ALLOW, problem.allow());
    }
    if (problem.status().equals(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE)) {
      response.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    }
    if (problem.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"keel\"");
    }
    return response;
  }

  static FullHttpResponse continueResponse() {
    return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE);
  }

  private static FullHttpResponse restrictedInBrowsers(FullHttpResponse response) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff");
    return response;
  }

  private static FullHttpResponse json(HttpResponseStatus status, String type, Object value) {
    byte[] body = (Json.print(value) + "\n").getBytes(UTF_8);
    return response(status, new RawBody(type, Bytes.wrap(body)));
  }

  private static FullHttpResponse response(HttpResponseStatus status, RawBody body) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.content().buffer()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, body.contentType())
        .set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())))
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.content().length());
    return response;
  }
}
