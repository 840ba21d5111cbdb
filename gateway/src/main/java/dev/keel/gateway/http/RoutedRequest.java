package dev.keel.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.runtime.access.Principal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request that has matched a route.
 *
 * @param names the path's value for each {@code {name}} of the route
 * @param principal null on a public route
 */
public record RoutedRequest(
    Map<String, String> names,
    Map<String, List<String>> query,
    Bytes body,
    @Nullable Principal principal) {
  public Principal caller() {
    return requireNonNull(principal);
  }

  RoutedRequest from(Principal caller) {
    return new RoutedRequest(names, query, body, caller);
  }

  public String name(String placeholder) {
    return requireNonNull(names.get(placeholder));
  }
}
