package dev.keel.gateway.http;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds the route that a request names, and starts its work. */
record HttpRouter(List<HttpRoute> all, HttpAuthorizer authorizer) {
  /** Throws if the request is refused before it has begun. */
  PendingResponse start(HttpRequest head, Bytes body) {
    String method = head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
    if (method.equals("GET")
        && head.uri().equals("/")
        && head.headers()
            .get(HttpHeaderNames.ACCEPT, "")
            .startsWith("text/html,application/xhtml")) {
      // A browser is sent to the console. Programs get the list of calls.
      return PendingResponse.reading(CompletableFuture.completedFuture(new Redirect("console/")));
    }
    // A plus stays a plus, as in a time's zone. Nothing that a query holds has a space in it.
    var target = new QueryStringDecoder(head.uri().replace("+", "%2B"));
    List<String> parts =
        decoded(
            () ->
                Arrays.stream(target.rawPath().split("/", -1))
                    .map(QueryStringDecoder::decodeComponent)
                    .toList());
    List<String> allowed = new ArrayList<>();
    for (HttpRoute route : all) {
      Optional<Map<String, String>> names = route.match(parts);
      if (names.isPresent() && route.method().equals(method)) {
        return authorizer.call(
            route, head, new RoutedRequest(names.get(), decoded(target::parameters), body, null));
      }
      names.ifPresent(found -> allowed.add(route.method()));
    }
    if (allowed.contains("GET")) {
      allowed.add("HEAD");
    }
    throw new NoSuchRoute(allowed);
  }

  private static <T> T decoded(Supplier<T> decoding) {
    try {
      return decoding.get();
    } catch (IllegalArgumentException e) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "The URL is malformed: follow each % with two hexadecimal digits.");
    }
  }
}
