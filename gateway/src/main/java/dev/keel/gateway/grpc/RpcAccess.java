package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.runtime.access.Principal;
import java.util.List;
import java.util.function.Function;

/** What a caller's access token must allow, for each request of a method. */
@FunctionalInterface
interface RpcAccess<Q extends Message> {
  List<Permission> neededFor(Q request);

  /** For listings, which must show only what the caller may see. */
  static <Q extends Message> RpcAccess<Q> anyToken() {
    return request -> List.of();
  }

  static <Q extends Message> RpcAccess<Q> topic(Right right, Function<Q, String> name) {
    return request -> List.of(Permission.topic(right, name.apply(request)));
  }

  static <Q extends Message> RpcAccess<Q> group(Right right, Function<Q, String> name) {
    return request -> List.of(Permission.group(right, name.apply(request)));
  }

  /** Throws unless the caller may make the request, and logs an administrative one. */
  default void authorize(Principal caller, String method, Q request) {
    for (Permission needed : neededFor(request)) {
      caller.require(needed);
      if (needed.right() == Right.ADMIN) {
        caller.audit(
            "call "
                + method
                + " "
                + TextFormat.printer().emittingSingleLine(true).printToString(request).strip());
      }
    }
  }
}
