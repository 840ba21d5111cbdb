package dev.keel.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import java.util.List;
import java.util.Map;

/**
 * A request that has matched a route.
 *
 * @param names the path's value for each {@code {name}} of the route
 */
public record RoutedRequest(
    Map<String, String> names, Map<String, List<String>> query, Bytes body) {
  public String name(String placeholder) {
    return requireNonNull(names.get(placeholder));
  }
}
