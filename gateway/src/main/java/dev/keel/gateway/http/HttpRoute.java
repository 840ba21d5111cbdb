package dev.keel.gateway.http;

import dev.keel.common.KeelException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A method and a path pattern, with their handler.
 *
 * @param path such as {@code /v1/topics/{topic}}
 * @param access which {@link HttpAuthorizer} checks before the handler runs
 * @param handler checks the request, throwing a {@link KeelException} before it has any effect
 */
public record HttpRoute(
    String method,
    String path,
    RouteAccess access,
    Function<RoutedRequest, PendingResponse> handler) {
  /** The value of each path parameter, if the path's parts match this route. */
  Optional<Map<String, String>> match(List<String> parts) {
    String[] wanted = path.split("/", -1);
    if (wanted.length != parts.size()) {
      return Optional.empty();
    }
    Map<String, String> names = new HashMap<>();
    for (int i = 0; i < wanted.length; i++) {
      if (wanted[i].startsWith("{")) {
        names.put(wanted[i].substring(1, wanted[i].length() - 1), parts.get(i));
      } else if (!wanted[i].equals(parts.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(names);
  }

  @Override
  public String toString() {
    return method + " " + path;
  }
}
