package dev.keel.gateway.http;

import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.result.Failure;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who may call a route.
 *
 * @param permission what the caller's access token must allow, given the path's names. Null if any
 *     token will do
 * @param inDoubt what a token that may have been revoked gets in place of each refusal. It must
 *     tell no more than the refusal would
 */
public record RouteAccess(
    boolean needsToken,
    @Nullable Function<RoutedRequest, Permission> permission,
    Map<Failure, RawBody> inDoubt) {

  public RouteAccess(boolean needsToken, @Nullable Function<RoutedRequest, Permission> permission) {
    this(needsToken, permission, Map.of());
  }

  /** For probes, and for files that are the same on every cluster. */
  public static final RouteAccess PUBLIC = new RouteAccess(false, null);

  /** For listings, whose handlers must show only what the caller may see. */
  public static final RouteAccess ANY_TOKEN = new RouteAccess(true, null);

  /** A right on the path's {@code {topic}}. */
  public static RouteAccess topic(Right right) {
    return new RouteAccess(true, request -> Permission.topic(right, request.name("topic")));
  }

  /** A right on the path's {@code {group}}. */
  public static RouteAccess group(Right right) {
    return new RouteAccess(true, request -> Permission.group(right, request.name("group")));
  }

  public static RouteAccess cluster(Right right) {
    return new RouteAccess(true, request -> Permission.cluster(right));
  }

  public RouteAccess answeringInDoubt(Map<Failure, RawBody> answers) {
    return new RouteAccess(needsToken, permission, answers);
  }
}
