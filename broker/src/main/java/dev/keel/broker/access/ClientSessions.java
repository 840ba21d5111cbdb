package dev.keel.broker.access;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.Principal;
import dev.keel.runtime.rpc.ServerConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The authenticated clients of one loop. A connection is authenticated once. */
final class ClientSessions {
  /** Longer than gossip takes to spread a new token, and shorter than a call's timeout. */
  private static final Duration NEW_TOKEN_WAIT = Duration.ofSeconds(3);

  private static final Duration NEW_TOKEN_POLL = Duration.ofMillis(100);

  private record Session(Principal principal, Runnable stopWatching) {}

  private final Loop loop;
  private final Authenticator authenticator;
  private final Consumer<ServerConnection> onRevoked;
  private final Map<ServerConnection, Session> sessions = new HashMap<>();
  private final Set<ServerConnection> waiting = new HashSet<>();

  ClientSessions(Loop loop, Authenticator authenticator, Consumer<ServerConnection> onRevoked) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.onRevoked = onRevoked;
  }

  @Nullable Principal find(ServerConnection caller) {
    Session session = sessions.get(caller);
    return session == null ? null : session.principal();
  }

  Result<Principal> authenticate(ServerConnection caller) {
    Principal known = find(caller);
    if (known != null) {
      return Result.ok(known);
    }
    Result<Principal> result = authenticator.identify(caller.secret(), caller.remoteAddress());
    if (result instanceof Result.Ok<Principal>(var principal)) {
      Runnable stopWatching =
          principal.whenRevoked(() -> loop.execute(() -> onRevoked.accept(caller)));
      sessions.put(caller, new Session(principal, stopWatching));
    }
    return result;
  }

  /**
   * Waits a moment for a token that this broker has not heard of, so that a client can use one as
   * soon as it is created. Only one call of a connection waits.
   */
  void authenticatePatiently(ServerConnection caller, Callback<Principal> done) {
    if (authenticator.isAhead(caller.secret()) && waiting.add(caller)) {
      poll(caller, NEW_TOKEN_WAIT.dividedBy(NEW_TOKEN_POLL), done);
    } else {
      done.complete(authenticate(caller));
    }
  }

  void closed(ServerConnection caller) {
    waiting.remove(caller);
    Session session = sessions.remove(caller);
    if (session != null) {
      session.stopWatching().run();
    }
  }

  private void poll(ServerConnection caller, long pollsLeft, Callback<Principal> done) {
    if (!waiting.contains(caller)) {
      done.refuse(ErrorCode.CLOSED, "The connection has been closed.");
    } else if (pollsLeft > 0 && authenticator.isAhead(caller.secret())) {
      loop.schedule(NEW_TOKEN_POLL, () -> poll(caller, pollsLeft - 1, done));
    } else {
      waiting.remove(caller);
      done.complete(authenticate(caller));
    }
  }
}
