package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Takes one plane's incoming connections, and closes those whose other end has vanished. */
public final class Server {
  private static final Duration SWEEP = Duration.ofSeconds(60);

  private final DiskId self;
  private final Service service;
  private final Set<Caller> callers = new LinkedHashSet<>();

  /** Call this on {@code loop}, and give {@link #accept} to the network. */
  public Server(Loop loop, DiskId self, Service service) {
    this.self = self;
    this.service = service;
    loop.every(SWEEP, () -> List.copyOf(callers).forEach(Caller::closeIfSilent));
  }

  public Connection.Handler accept(Connection connection) {
    Caller caller = new Caller(connection, self, service, callers::remove);
    callers.add(caller);
    return caller;
  }
}
