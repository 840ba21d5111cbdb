package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import java.time.Duration;

/** Takes one plane's incoming connections, and closes those whose other end has vanished. */
public final class Server {
  private static final Duration SWEEP = Duration.ofSeconds(60);

  private final Loop loop;
  private final DiskId self;
  private final Marks marks;
  private final Service service;
  private final Callers callers;
  private final Vigils vigils;

  /** Call this on {@code loop}, and give {@link #accept} to the network. */
  public Server(Loop loop, DiskId self, Marks marks, Service service) {
    this.loop = loop;
    this.marks = marks;
    this.callers = new Callers(loop);
    this.vigils = new Vigils(loop);
    this.self = self;
    this.service = service;
    loop.every(SWEEP, callers::closeTheSilent);
  }

  public void tellClients(Notice notice) {
    callers.tellClients(notice);
  }

  public Connection.Handler accept(Connection connection) {
    Caller caller = new Caller(loop, connection, self, marks, service, callers, vigils);
    callers.add(caller);
    return caller;
  }
}
